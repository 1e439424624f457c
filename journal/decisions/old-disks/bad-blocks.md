# A bad block is rebuilt, or else cut out

**Decision.** Each of Pebble's tables has a parity file: the XOR of its stripes of 32 KiB, and a checksum of each 4 KiB. When a store meets damage, `store.Rebuild` finds the bad blocks by those checksums, and writes them again in place. It writes only what matches the stored checksum, so damaged parity spoils no table.

This needs no knowledge of what a block held, so it covers promises, indexes and footers alike, and adds no rule to the protocol. The files lie beside the tables, where earlier releases ignore them. A start writes those that are missing, and deletes those whose tables have gone.

**Wider damage.** If nothing can be rebuilt, the program starts itself again and runs `store.Mend` on the closed store. That reads each table from both ends. The span between the last keys that the two ends could read is excised from every level of Pebble. A large value that loses a piece is cut out whole.

**Why that is safe.** Only spans within slots are cut. Each slot's checksum is in a record outside it, and a run checks a slot before its first use. The replica keeps its promise, and takes its old position as a floor, so it helps no candidate that lacks a write which it had. With one sound replica and one emptied, a group of three still elects an owner.

**Why the disk isn't suspected.** The old rule was that a disk which has lost keys may have lost promises too. But the census sums every voter's record, and the store counts its layers, so such a loss shows by itself.

| not chosen | why |
| --- | --- |
| Giving the read an error | Every reader of the disk would need a path for it, and a compaction would still stop at the block |
| Waiting with the rejoin until the repair is over | The repair needs this disk's votes |
| Cutting out whole tables | A table of the first level spans all slots, and the node's records too |

**Limit.** A block of the first level may span many slots, and if it is cut out all those replicas are copied again. Before there was parity, an independent tester (a model) saw one flipped bit in a young table empty all 300 idle replicas of its node, in 6 tries of 6.
