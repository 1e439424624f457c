# A slow regional starts a storm of calls that never ends

**Found** at the [full size](../../decisions/measuring/rungs-again.md#the-full-size), on hosts that stole up to half of some regionals' time. Seeding ran for 15 s, and then all but stopped for the two minutes that we watched.
17 of the 40 regionals had each received 2 to 12 million calls, where most others had a few thousand. They were seconds behind on their links, and held up to 6 GB and 14,600 open files.
The metro before it probably had the same fault, with the directory's entries for moves in place of births.

**Cause.** A request that no player waits for is [relayed and batched](../../decisions/placement/bulk-load.md). After two tries the edge put it to the shard itself, as a call of its own, and a verdict on the relay used up a try at once.
That call was repeated within milliseconds of each `no_quorum`, and passed among the shard's voters. So just when a regional was slow, a write for hundreds of requests became some dozens of calls for each. A loader's window also fills with the slow shards' births.

**Fix.**

- A request stays in the relay, with one regional after another. Only an edge that has no regional of its metro in reach asks the shard itself, 32 at a time on each lane.
- A lane of a regional has at most two batches in flight for a shard. Later requests gather behind them.
- A verdict must be past doubt before a request changes its relay, and the tries are evenly spaced. They used to crowd towards the deadline.

`BenchmarkLoadBesideSlowRegionals` keeps 12,000 births in flight on 48 edges and 12 regionals, with a window that never narrows. One run each, before → after:

| the regionals' slowness (a third have three times that) | births a second | failed | calls between nodes, thousands |
| --- | --- | --- | --- |
| 3 | 19,800 → 25,900 | 5,475 → 35 | 290 → 31 |
| 6 | 10,300 → 11,800 | 5,527 → **9,178** | 377 → 99 |
| 12 | 817 → 4,187 | 29,852 → 16,983 | 485 → 196 |
| 24 | 16 → 655 | 35,040 → 27,842 | 432 → 170 |

The three parts were not timed apart.

**What it costs.** With 3,000 in flight, and only a third of the regionals slow, by a hundred times, the old way was better: 11,500 births a second and none failed, against 6,500 and 2,673.
Its storm probably had the slow regionals taken for dead, and their shards taken over. A regional that is slow but answers should hand its shards on, and doesn't yet.

**A wrong guess.** We first suspected that day's rule that [spares swamped voters](../../decisions/overload/swamped-regionals.md). The counts of messages by kind ruled it out.

**Test.** The story "bulk births wait for a slow shard in a few calls, and then all succeed", with two mutants.
