# A bad block among a node's own records cost its whole disk

**Found by** the developer who mended [bad blocks among replicas' keys](bad-block-amid-repair-loses-all-groups.md). An independent tester (a model) added that one flipped bit in a young table emptied all 300 replicas of its node.

**How it showed.** A block that held voters' records, or others of the node's own, went bad. The node set its store aside. If another disk of its groups of three was being replaced just then, those groups were lost.

**Cause.** Those records hold promises, which no other node can give back, and the disk had one copy of them. A block of a young table spans many slots, so to cut it out took them all.

**Fix.** [Each table has a parity file](../../decisions/old-disks/bad-blocks.md), from which the node rebuilds the block. It does so whether the damage shows at a start or later, and for a block that the drive refuses to read. No key is lost, so no replica is emptied.

**Not chosen.** Cutting the block out, and keeping its range of names as a tombstone. The node would have to keep silent at roll calls, and the groups in that range would still lose their voter.

**Tests.** `TestABadBlockAmongTheRecordsCostsNoStore`, on a running cluster, fails without the fix. The store's `parity_test.go` has runs of bad blocks at every offset, a read error, and a fuzzer for damaged parity. No real drive's read error was tried.

**Cost.** 32 KiB and a thousandth of each table, on disk. Each table is read once more after it is written, and takes one more sync.

**Limit.** Wider damage among the records is a failed disk, as is damage to a table before its parity file has been written.
