# A board that outgrew its node's indexes made every look scan

**Found by** an independent tester (a model), working on sizes.

**How it showed.** Eight shards grew to a tenth more than the indexes' budget. A look at all of them took 125 ms in place of 16, and `status` said nothing.

**Cause.** A new index pushed out the least recently used. In a round of shards that is the next to be wanted, so they were built and dropped without end.

**Fix.** A new index pushes out only those that have been unused for a minute. Otherwise it isn't built, and `status` names the node for five minutes.

**What is left.** The shard with no room is still scanned: a look took 37 ms, against 5 when all fit. That is the documented limit.

**Cost.** At a full node, a new board may wait a minute longer for its index, or for as long as the others are in use.

**Test.** `TestARoundOfShardsKeepsTheIndexesThatFit`.
