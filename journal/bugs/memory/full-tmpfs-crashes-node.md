# On a full tmpfs a read crashed its node

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With the node's folder on a full tmpfs, a call with a large argument ended the process with SIGBUS.

**Cause.** A module's mapped copy has holes for its zeros. On a tmpfs, to read a hole takes a page of the file system.

**Fix.** There the copy is a file in the kernel's own memory, which has no such limit.

**Test.** `TestACopyToBeMappedNeedsNoRoomOnATmpfs`.

**Cost.** None: both are memory.
