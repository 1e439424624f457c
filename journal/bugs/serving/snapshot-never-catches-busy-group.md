# A snapshot never caught up with a busy group

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** A group wrote 7 MB of request records a second. Its far voter restarted and fell ever further behind, while `status` said healthy. One more kill then stopped the group for 40 s.

**Cause.** A snapshot sent 128 KiB for each round trip, and new records sort ahead of its cursor.

**Fix.** A piece grows by twice what was written since the one before, up to 4 MiB. `status` counts a group as under strength while one of its voters is past a snapshot's first piece.

**Test.** `TestASnapshotGainsOnWritesAheadOfIt` and `TestAVoterThatIsBeingCopiedCountsAsMissing`.

**Cost.** Larger pieces beside heavy writes. No write is held for a voter that the quorum doesn't need. So one whose link is slower than the group's writes stays behind, and `status` now says so.
