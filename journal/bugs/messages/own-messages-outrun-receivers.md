# A group's messages to itself kept it over its limit

**Found by** an independent tester (a model), reading [the fix for full groups](full-outboxes-block-each-other.md). That change caused it.

**How it showed.** In the simulator, a group broadcasts in pages, and sends itself a message for each next page. Its receiver took nothing for a while, and it grew to 10 MB. Past 8 MiB it refuses its clients' writes.

**Cause.** A full group takes a message from a sender that is as full, and it is always as full as itself.

**Fix.** Its own message waits if the run would fit once other groups have taken their mail. Requests don't count for that, since they may be waiting for responses, which are its own messages.

**Test.** The story "a group broadcasts in pages to one that takes nothing for a while". `TestSeedsWithRings` looks for rings that this would jam.

**Cost.** Such a broadcast goes at its receivers' pace, and the page that waits is run again at each try.
