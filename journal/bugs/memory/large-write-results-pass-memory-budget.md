# Writes with large results took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 100 writes with results of 5 MB, each to its own group, took a 256 MiB edge to between 289 and 363 MiB.

**Cause.** The owner asks whether it is congested before a run, so all that were already on the workers passed. Each result then waited for its commit in several copies.

**Fix.** The node counts the large writes that have yet to commit. A caller's write that would pass the limit is refused after its run, and before anything is written. One may always go.

**Test.** `TestLargeWritesThatHaveYetToCommitHaveALimit`.

**Cost.** A refused write has run for nothing. About 62 MiB of large writes may be committing at once at 2 GiB.

It was [not a whole fix](retried-large-writes-pass-memory.md): callers who repeated their writes could still take a small node past its memory.
