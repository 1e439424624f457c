# A write with a feed fit no frame, and its group stopped

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** A fed function replaced 7.6 MB of long keys with lifetimes, and returned 6 MB. The owner kept dropping an update of 51.6 MB, and the group had no quorum.

**Cause.** The limit on a frame had been worked out for a write with no feed, and nothing checked an update against it.

**Fix.** Steps that wouldn't fit a frame go in slices, or else as a snapshot, whoever wrote them.

**Test.** `TestAFedWriteThatFitsNoFrameCommits`.

**Cost.** Such a write commits only after a whole snapshot, which may outlast its caller's timeout.
