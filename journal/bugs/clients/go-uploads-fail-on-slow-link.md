# The Go client dropped sound sockets on a slow link

**Found by** an independent tester (a model), trying to break [a fix for changes of address](typescript-large-watch-misses-address-change.md), which had caused it.

**How it showed.** With two entries at 20 KB/s, three clients of five failed 4 to 6 of 12 writes, and sent twice the bytes.

**Cause.** What was sent after a ping no longer excused a late answer, nor did anything once the standby looked dead. On one choked link both are ordinary.

**Fix.** That change was undone before any release, and its bug was fixed in another way.

**Test.** `TestAPongMayWaitForALargeArgumentThatWasSentAfterThePing`. The standby's part has no test of its own: only the tester's script on real processes shows it.
