# A regional that is behind

## The problem

[One slow regional held up a whole load](../../bugs/serving/slow-regional-holds-up-births.md). It owns a fortieth of the directory, relays for thirty edges, and takes a seat in each of their new groups.
It gave those up only while its syncs were slow. A real regional that we stopped for 90% of its time showed what that does: a sync's end waits in its queue too, so its pressure came and went 15 times in a minute, and its shards with it.

## Options

| option | verdict |
| --- | --- |
| Take it for dead | Its 500,000 seats would be repaired, to spare a few dozen shards |
| Judge it by a fixed wait | Under a load that is too heavy for all, each would hand its work to the others |
| **It is behind if its work waits 100 ms for the processor, and three times as long as the median regional's** | Built. Strain is capped at 250 ms, so none is behind once the median has 85. [Those that rest count as the slowest](../../bugs/serving/most-regionals-rest-at-once.md) |
| End that when its queue is gone | Its queue goes because its work has. So it **rests for 10 s, and twice as long after each relapse**, up to 160 |
| It hands off its shards, as for a slow disk | Kept, but a handoff passes its queue three times. At 1.5 s of backlog the shards came free after 6 s, and past 3 s a handoff is given up |
| **The other voters take them, once it reports the highest strain twice in a row** | Built. It needs nothing of the slow node |
| All go to its successor | That one's share doubles. Each fit voter now gets some |

A regional that is behind says that it is under pressure. So edges give it no new seats, as before, and now relay through another. Calls for the root and the shards try another voter first.

A hub also sends a *receipt* for a request that is repeated. An edge used to take a slow shard for a broken relay, and each of its lanes then asked that shard itself.

## The loader

A birth that two windows of others have overtaken gives up its place, and doesn't narrow the window. A timer would do the same for one slow shard, but would open the loop when all are slow.
The window keeps a quarter of its width: at 32, a part of the full size would need most of an hour. The replay tries its failed calls again after the others.

## What it gains

In the simulator, with the root's owner slowed among nine regionals, and 1,000 births in flight for 10 s. The loader there is a plain window, so this is the nodes' gain alone. One seed; we did not time the nodes' changes apart.

| its slowness | 1 | 30 | 60 | 120 | 240 |
| --- | --- | --- | --- | --- | --- |
| born, before | 33,685 | 15,878 | 20,227 | 25,457 | 29,772 |
| born, after | 33,685 | 28,325 | 24,146 | 26,910 | 30,917 |
| failed, before → after | 0 | 45 → 0 | 0 | 0 | 0 → **3** |

What is still lost goes in the first three or four seconds. The load then runs at its full rate.

Real processes, on a crowded machine with under 1% stolen: one regional of nine was held to a fortieth of a core. It was under pressure once, for 89 s, had no shard after some ten seconds, and took no more seats. The rate of births did not fall.

## Still a voter

That was not enough. It remains a voter of an eighth of the directory, and the platform's groups were exempt from [the sparing of swamped voters](swamped-regionals.md). With a slowness of 150, its queue was 20 s long after 40 s, and growing.
It had written what never committed, so it needed snapshots, and each false verdict on it began them anew. A shard of the full size has 2 MB. This may be why four regionals there handled several times the usual packets: a shard has four other voters.

So a regional that is under pressure and reports the highest strain is sent nothing of the shards, unless their quorum needs it. It is caught up once its queue is short, and left alone again if that fills it.

| | its queue from the tenth second on | snapshots begun by one partner in 45 s |
| --- | --- | --- |
| before | 7 to 20 s | 882 |
| spared where it is not among the nearest voters, as for other groups | up to 2.6 s; 12 s in a city of five regionals | 367 |
| spared however near | up to 2.3 s; 3.4 s | 216 |

The price is that such a shard has four current replicas of five, or two of three, for as long as that lasts.

## At 1,240 nodes

Two runs in the simulator, with 40 regionals that were charged the real processor time of their turns. They bore some 100,000 groups each, at a sixth of the full size's rate or less, and had no players.

- With the root's owner ten times as slow and another regional twenty times, 13,000 groups a second were born from the second second on, which is what the window allowed. None failed, and a deploy took 2.4 s.
- The root's owner and a slow regional crashed under that load, and started 2 s later. Both restarts were in the catalog within 2 s, births fell by a third meanwhile, and a deploy just then took 1.2 s.
  The regional that took the deploy was behind for a second, as it called the roll of all nodes, and rested. That false alarm cost 31 handoffs.

**Left as it is.** A borough of the full size has 400 edges, and a load sends each of them sightings three times as fast as they read those. By our estimate each then copies its table of owners, 32 MB, within a minute or so of the load's end. That costs only cold routes.
Among 400 real edges a regional with 770,000 seats took 5.9 GB, so we did nothing about memory.
