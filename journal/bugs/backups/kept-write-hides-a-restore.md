# A kept write hid a restore from its Go client

**Found by** a reviewer (a model), by reading. A developer (a model) reproduced it against a scripted node, with real tokens.

**How it showed.** A client held a `local` write, and its watch had shown a state that a restore then undid. The client sent the write again, and the watch stepped back with no mark. No call got `session_lost`.

**Cause.** A write that is sent again carries its own past, and not the client's session. The Go client merged its answer's token into the session, which took the higher position of the two.
That lay after the restore, so nothing was left to say that the client had seen what was undone. Any call that overlapped a restore could do the same. TypeScript merges no tokens.

**Fix.** An import raises a group's epoch, which each token has. An answer's token is merged only with one of its own epoch. The other stays apart until a call has carried it, and the group judges each by itself.

**What was considered.** To mark the watches whenever a kept write is refused its past would miss a client that had seen the undone state only after that write.

**Test.** `TestAWatchIsMarkedThoughAKeptWriteIsSavedAfterTheRestore`.

**Cost.** A call may carry a second token just after its group has moved.
