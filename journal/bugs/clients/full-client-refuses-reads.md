# With 1,024 local writes kept, the clients refused reads too

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Every read of the group failed unsent, and in Go every new watch.

**Cause.** The limit was tested before the method's kind.

**Fix.** Only writes are refused. A method that the client doesn't know yet goes marked as a read, so it can't write, and is refused if it comes back.

**Test.** `TestAClientThatKeepsAllTheWritesItMayStillReads`, and the same scene in TypeScript.

**Cost.** None.
