# A dump left out live keys by the operator's clock

**Found by** an independent tester (a model), working on backups.

**How it showed.** With the operator's clock an hour ahead, `dump` lacked a key that had 45 minutes left. The patch that followed deleted it.

**Cause.** The command filtered the export by its own machine's date.

**Fix.** A dump has every stored key with its `expires`, as the feed does. No clock is asked.

Asking a node for the time would have moved the doubt to that node.

**Nearby.** `patch` refused a group's own dump if JSON's escapes made it too long, and took keys, timers' names and periods that no function could set. Both are mended.

**Test.** `TestContentsKeepEveryByteAndEveryKeyWhateverTheClockSays`, and "a patch puts a dump back" in `TestFeed`.

**Cost.** A key that has ended stays in dumps until its `$expire`. A patch's body may take 56 MiB of a node's room for requests, where it was 24.
