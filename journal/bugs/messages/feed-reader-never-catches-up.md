# A feed's reader is slower than the full city's writes

**Found by** an independent tester (a model), who gave one shard [its share of the full rate](../../decisions/messages-and-backups/complete-feeds.md#one-shard-at-the-full-rate).

**How it showed.** With 16 ms between regionals, as between metros, a reader got 3.1 MB/s out of a shard and its volumes. At 300,000 writes a second a shard takes 3.75 MB/s. So a reader that had been away would have stayed behind for good, however many processes shared the work, and a complete feed would in the end have refused writes.

**Cause.** A page took 128 KiB from each shard, and a page from a volume takes four round trips: to the shard's owner and its quorum, and the same for the volume.

**Fix.** A page's 2 MiB are shared among the shards of its reader, up to 1 MiB each. Side by side with the old build, one of 16 readers got 10.9 MB/s (258 MiB in 87 s before, 254 MiB in 25 s after; one run each, with 0.3% stolen). Both runs had about 3 to 4% of their writes refused by overloaded edges, and the readers got all the others.

**Not chosen.** Larger excerpts for all readers. A single reader's page would then take 16 MiB of a regional's memory, [or be read several times](large-change-starves-feed-shard.md).

**What is left.** One process for all 16 shards is no faster than before. The full rate needs several, and only one of 16 was timed.

**Test.** `TestAReaderOfFewShardsGetsMoreOfEach`. The random test of a shard and its volumes draws each read's size.
