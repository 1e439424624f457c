# Large results stalled a takeover

**Found by** an independent tester (a model), working on limits.

**How it showed.** A group of 16 bytes had taken 1,000 writes that each returned 150 KB. When its owner was killed, no call was served for 22 s.

**Cause.** Each request record keeps its result, but the size of a snapshot counted every record as 100 bytes. So the group passed for small, its followers kept no tail of steps, and the successor had to send a lagging voter all 150 MB before it had a quorum. The price of a move was wrong in the same way.

**Fix.** The header counts the records' bytes, in blocks of 256, so that small ones add nothing to it. Counting the bytes of all keys was the first plan. But the index of ends [is now bounded](deleted-keys-pass-group-limit.md) by the values, and a resident group has no room for another word.

**Test.** `TestASnapshotsSizeCountsTheResultsThatItsRecordsKeep`.

**Cost.** Records that an earlier release stored stay uncounted until they are forgotten: ten minutes under a UUIDv7, and never under any other ID.
