# One bad block, found during a change of disks, lost every group on both disks

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** A bit flipped in an idle group on r2. `status --wait` passed, and r3's disk was replaced. The repair read the bad block, r2 rejoined empty, and 35 of 35 sampled groups were lost, though none had a damaged replica.

**Cause.** Any bad block ended the store, and the node then set it aside. `damage.blame` did the same for a replica whose values didn't match their checksum. A repair is the likeliest reader of idle data, so the second disk went at the worst moment.

**Fix.** [Only the damaged replicas are given up](../../decisions/old-disks/bad-blocks.md). `store.Mend` cuts the bad blocks out, and the node starts again on the same disk. Its checks then find the replicas that lack keys, and each is emptied and copied again. `blame` gives up no disk.

**The same mistake elsewhere.** Two replicas of five that lack the same keys took that for a fault in the header, and stayed out of service. A sound replica now overrules that.

**Tests.** `TestBadBlocksCostOnlyTheSlotsAroundThem` and `TestBadBlocksInAReplicaThatParityCannotRebuildCostNoStore`. The story "a regional loses keys of every replica just as another's disk is replaced" fails under the mutant "a damaged value condemns its disk". Stories that awaited a condemned disk now await a mended replica, and forbid that.

**Cost.** The node is out while it reads all its tables once. A failing drive stays in service until an operator heeds the log.

**Since then,** a single bad block is [rebuilt from parity](bad-block-in-records-costs-disk.md), wherever it lies.
