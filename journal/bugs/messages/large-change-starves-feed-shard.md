# One large change kept its shard out of a busy feed

**Found by** an independent tester (a model), working on the feed.

**How it showed.** 96 players wrote once a second, and one write changed 3.2 MB. That shard's changes reached the reader only when all players had stopped, 30 s later. No page had a gap or a silent shard.

**Cause.** [The bound on a page](../memory/feed-page-passes-memory-budget.md) caused it. A page left out each answer that would take it past 3 MiB, unless that was the first with news. A large answer always comes last.

**Fix.** Every page has room for 192 KiB from each shard. Larger excerpts share the 3 MiB, in an order that is drawn from the cursor, and the first of them always fits. Taking the largest first, or one past the bound, would have let a shard that keeps having large changes shut out the others.

**Test.** `TestAShardThatAnswersLastGetsItsTurn`.

**Cost.** A page may have up to 3 MiB more.
