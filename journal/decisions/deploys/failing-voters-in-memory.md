# A deploy searches no replicas

**Problem.** After a deploy, a group's failed messages and timers are tried again [even if its owner is down](../../bugs/deploys/deploy-retries-nothing-of-dead-owner.md). To find those groups, every node decoded all its replicas' records, at each deploy and each step of a rollout.
That was 23% of a profile around one step. It ran beside the turns, but not beside the cores.

| option | verdict |
| --- | --- |
| Pace the search | Not built. The work stays, and the retries come later the more groups a node has |
| An index on each voter's disk | Not built. Until an upgrade is finished a node may go back to a release that doesn't keep it. So it needs a mark of staleness, and a search to rebuild it all the same |
| Fill a set as the census is checked | Not built. The census only hashes the records, before the node serves. To decode them there would lengthen every start |
| A set in memory, filled by the search that follows every start | Chosen. Nothing is stored or sent, and no record is read that wasn't before |

Storing or dropping a voter keeps the set right. A search reads a snapshot, so it may add a name that has since been mended: the voter itself is looked at before any probe.
The first search can stall behind repairs. Until it has reached the end, a deploy searches as it used to, so no retry waits for a repair.
The set costs a name for each failing voter. An owner already kept as much.

## What it gains

Keys that all nodes read in the 5 s after a deploy, in `TestAChangeOfCodeOrConfigReadsNoIdleGroups`. As long a rest takes about 390.

| idle groups | before | after |
| --- | --- | --- |
| 300 | 2,890 | 585 |
| 3,000 | 18,549 | 617 |

`experiments/crowd/play` played the district of 12 edges and 40,000 players for 38 s, on 14 cores with seed 7. Beside it `inventory` was staged, widened twice and withdrawn, and a value of the config was set. The builds differed only in this, and took turns.

| build | on time | late in the worst second within 2 s of each of the four steps, of about 6,200 | stolen |
| --- | --- | --- | --- |
| before | 95.97% | 2,103, 2,445, 924, 1,582 | 0.4% |
| after | 99.72% | 18, 31, 14, 5 | 1.9% |
| after | 99.90% | 3, 15, 2, 1 | 5.3% |
| before | 97.38% | 1,574, 811, 1,146, 859 | 3.2% |
| after | 99.84% | 3, 7, 4, 1 | 5.6% |

Other work shared the cores, and more of it in the runs before: they were 58 and 70% busy, and 21 to 35% after. So the totals flatter the change. The late calls of the runs before fall in the seconds of the steps, and those after don't.
A third pair was swamped by other work (83 and 96% busy), and failed the check of its generator: 85.3% before, and 71.1% after. One more run before was cut short.

## What else a change of the catalog starts

| change | work |
| --- | --- |
| `config set` | No search: about 100 keys in that test, with 300 groups or 3,000 |
| A deploy that turns a feed on | One search, beside the turns, since every group then owes the feed a copy. Later deploys start none |
| Any deploy | Each held watch runs again, spread over a second |

**Tests.** Two stories restart the other voters before the owner dies, and one of them stalls their first search. At first both mutants survived: the message's next attempt came after the restart, and stored the voters again.
