# A feed's shard with no quorum filled up, and wedged its regional

**Found by** an independent tester (a model), who killed two of three regionals for 25 s while fed groups took writes of 900 KB. No release had it.

**How it showed.** Over three minutes after the two were back, some shards were still out. The third regional stalled for seconds at a time, and logged frames of 52 MB, and later 238 MB, that were over the limit.

**Cause.** A call to a system group counted as a write only if it had a request ID, and a batch has none. So it skipped the owner's checks for a quorum and for congestion.
The owner stored each attempt, failed it, and got it again. What had yet to commit soon fitted no frame. Another group would have sent a snapshot, but a log's snapshot is never smaller than its steps.
The first guesses were that the lanes' messages had been joined into one frame, and that the bound on uncommitted bytes leaks.

**Fix.** The owner holds a batch to the checks of a write. To give each an ID would cost a record for each.
A first fix took the sender's word that a call may write. A story showed that a stolen edge could then make the root commit.

**Test.** `TestAShardWithNoQuorumStoresNoBatch`. In the tester's run the feed now caught up within ten seconds.

**Cost.** None known.
