# Nothing waits for the whole city

**Problem.** 2% of a city's edges are always out, and several commands waited for a moment when none was. A tester (a model) paused 4 of 100 edges by turns, and the gate of a rolling restart stayed shut for all of 90 s.

## The gate

| option | result |
| --- | --- |
| Excuse more of what other edges report | Done for `--restarted`: it overlooks links to and from edges of other domains. But it still guesses. It passes though a group has one voter out and another about to go, and never beside a regional that is out |
| Have nodes list their sets of voters once, and judge those at each look | Old replicas and entries name sets that are gone, and only the node that holds one can check it |
| **Suppose the absence, and count the groups** | Chosen. `remove` already had this search, for disks that are retired |

The command says who is out, by one `status`. The regionals then read their shards and the named nodes their replicas, beside their turns, and each group that falls short is checked against the directory.
A node that doesn't count keeps the gate shut. Plain `status` asks the same of no node in particular, and so no longer says only "0 under strength" of a group with four of five replicas dead.

Regionals of the fifth release can't count. The gate then goes by the rule of `--restarted`, and says that it does. That is why regionals are upgraded first.
At first it took no `--was-out` there. In a town of 15 edges, with one dead and one out by turns, it then held the first two regionals up for 27 and 42 s.

## The others

| command | waited for | now |
| --- | --- | --- |
| `failed` | Every node, since only owners list failures | If an owner is silent, every node searches its replicas. A failure is on most of its group's voters, so the list is whole unless the same count finds a group that is mostly silent |
| a change of level | All of some nodes at one moment | Each once, within 15 s. [One that stays out still refuses it](../../bugs/deploys/level-change-waits-for-every-first-seat.md) |
| a backup | Silent first voters, for three lists in a row | Those lists are made again after all else is saved |
| forgetting ended minted names | Every first voter of every old birthplace | The horizon lags only for the names of one edge of each such birthplace |

For the horizon, our first idea was to lag for whichever node is silent. That is unsafe. A horizon never falls, so if the silent node came back and a fellow went out, the fellow's bound would already be too high.
Lagging for all of a birthplace's nodes would take in its regional, and so a fortieth of the city. Lagging for the exact sets would put a thousand entries in every shard. So a fixed edge stands for the set.
A name that lags also goes to the back of its shard's queue, where it used to stop the pass.

**Tests.** The audit's part `fleet`, the stories in `internal/tools/sim/disks/canlose.go`, and "names are forgotten beside an edge that is out for good".
