# Go's Flush hung if the Client closed while it waited

**Found by** an independent tester (a model), working on the clients.

**How it showed.** `Close` reported the unsaved write after 3 s. `Flush` in another goroutine never returned.

**Cause.** It waited on a channel that only the saving of the last write closed.

**Fix.** Closing closes that channel too. The error says that the writes may count.

**Test.** `TestClosingEndsAFlush`.

**Cost.** None.
