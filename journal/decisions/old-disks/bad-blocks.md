# A bad block costs the replicas around it, and not the disk

**Decision.** When an open store meets damage, the program starts itself again and runs `store.Mend` on the closed store. That reads each table from both ends. The span between the last keys that the two ends could read is excised from every level of Pebble. A large value that loses a piece is cut out whole.

**Why that is safe.** Only spans within slots are cut. Each slot's checksum is in a record outside it, and a run checks a slot before its first use. The replica keeps its promise, and takes its old position as a floor, so it helps no candidate that lacks a write which it had. With one sound replica and one emptied, a group of three still elects an owner.

**Why the disk isn't suspected.** The old rule was that a disk which has lost keys may have lost promises too. But the census sums every voter's record, and the store counts its layers, so such a loss shows by itself.

| not chosen | why |
| --- | --- |
| Giving the read an error | Every reader of the disk would need a path for it, and a compaction would still stop at the block |
| Waiting with the rejoin until the repair is over | The repair needs this disk's votes |
| Cutting out whole tables | A table of the first level spans all slots, and the node's records too |

**Limit.** A block of the first level may span many slots, and all those replicas are copied again. An independent tester (a model) saw one flipped bit in a young table empty all 300 idle replicas of its node, in 6 tries of 6.
