# One page of a feed took a regional past its memory

**Found by** an independent tester (a model), working on the feed.

**How it showed.** 48 groups each stored 2 MB of zeros. One page had 183 MiB, and its regional of 512 MiB peaked at 576.

**Cause.** Each of 16 shards gave at least one batch, of any size. The JSON took six bytes for each zero, in a buffer that was copied as it grew.

**Fix.** A page takes 3 MiB of [large excerpts](../messages/large-change-starves-feed-shard.md), or one if that is more. The cursors of those left out stay, and the page says `more`. The buffer allows for a long value's escapes.

**Test.** `TestLargeChangesOfManyShardsComeInSeveralPages`.

**Cost.** The batches that a page leaves out are read again for the next.
