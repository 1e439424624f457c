# With huge pages, a call read another call's memory

**Found by** an independent tester (a model), working on the sandbox.

**How it showed.** After the kernel had gathered a guest's pages into a huge one, a fresh slice in one group held text that a call of another group had written.

**Cause.** The reset restores the pages that are private. To save a system call it read that list again only if the call's thread had taken a page fault. A huge page makes 512 pages writable with no fault, and a first touch under `always` maps pages beyond those that the list covers.

**Fix.** The shortcut is deleted: every reset reads the page map. So it no longer matters who made a page writable, or how. The guest's blank memory also asks for small pages, which only saves memory.

A [narrower short cut](../../decisions/call-cost/monitor-thread.md#the-short-cut-had-leaked-once), which leaves out blank memory, has since come back.

**Test.** `TestResetFindsPagesThatNoCallFaultedIn`, which has another thread touch the page first.

`MADV_NOHUGEPAGE` alone would have mended this case, but left the reset resting on a list of the kernel's habits.

**Cost.** The scaffold's `add` went from 8 to 20 µs in Go, and from 18 to 25 µs in TypeScript (`-bench Scaffold`, on a busy machine). A whole call takes about 800 µs of a cluster's processors.
