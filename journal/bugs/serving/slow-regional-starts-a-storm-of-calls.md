# A slow regional starts a storm of calls that never ends

**Found** at the [full size](../../decisions/measuring/rungs-again.md#the-full-size), on hosts that stole up to half of some regionals' time. Seeding ran for 15 s, and then all but stopped for the two minutes that we watched.
17 of the 40 regionals had each received 2 to 12 million calls, where most others had a few thousand. They were seconds behind on their links, and held up to 6 GB and 14,600 open files.
The metro before it probably had the same fault, with the directory's entries for moves in place of births.

**Cause.** A request that no player waits for is [relayed and batched](../../decisions/placement/bulk-load.md). After two tries the edge put it to the shard itself, as a call of its own, and a verdict on the relay used up a try at once.
That call was repeated within milliseconds of each `no_quorum`, and passed among the shard's voters. So just when a regional was slow, a write for hundreds of requests became some dozens of calls for each. A loader's window also fills with the slow shards' births.

**Fix.**

- A request stays in the relay, with one regional after another. An edge asks the shard itself only if no regional of its metro is in reach (32 at a time on each lane), or if the relay has answered nothing for two tries (one at a time).
- A lane of a regional has at most two batches in flight for a shard. Later requests gather behind them.
- A verdict must be past doubt before a request changes its relay, and the tries are evenly spaced. They used to crowd towards the deadline.

`BenchmarkLoadBesideSlowRegionals` keeps 12,000 births in flight on 48 edges and 12 regionals, with a window that never narrows. One run each, before → after:

| the regionals' slowness (a third have three times that) | births a second | failed | calls between nodes, thousands |
| --- | --- | --- | --- |
| 3 | 19,800 → 23,600 | 5,475 → 0 | 290 → 35 |
| 6 | 10,300 → 13,200 | 5,527 → **7,198** | 377 → 91 |
| 12 | 817 → 4,272 | 29,852 → 16,295 | 485 → 199 |
| 24 | 16 → 759 | 35,040 → 26,351 | 432 → 159 |

The three parts were not timed apart. A first version never left a relay that was in reach, and failed the story in which no relayed request arrives.

**What it costs.** With 3,000 in flight, and only a third of the regionals slow, by a hundred times, the old way was better: 11,500 births a second and none failed, against 6,500 and 2,673 with that first version.
Its storm probably had the slow regionals taken for dead, and their shards taken over. A regional that is slow but answers should hand its shards on, and [doesn't yet](slow-regional-holds-up-births.md).

**A wrong guess.** We first suspected that day's rule that [spares swamped voters](../../decisions/overload/swamped-regionals.md). The counts of messages by kind ruled it out.

**Test.** The story "bulk births wait for a slow shard in a few calls, and then all succeed", with two mutants.
