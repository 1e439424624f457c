# Work that a crowd multiplies

**The problem.** The intake limits how long a turn goes on starting calls. But much work never passes it: timers, a showing to watchers, calls that a group has held.
An independent tester (a model) showed that 10,000 timers for one moment, or 1,500 watchers with their own arguments, made two in five of other calls late, and a sound edge look dead.
Some loops had limits by count, such as 256 wakes in a tick, which say nothing of time. Most had none.

**The design.** Such work is a *chore*: a function that does one item, and says whether there are more (`turn/chores.go`).

- A turn does chores for 0.5 ms, before it starts new calls. While turns are long the slice grows, to half of the other work and 2 ms at most. What is left gets another turn at once.
- Functions share the slices by time, and a function's chores take turns. An item counts as 10 µs at least, for what it costs later.
- A few items fit the turn in which they arise, so a quiet node waits for nothing.

| crowd | one item | what it needed beside that |
| --- | --- | --- |
| groups that fall due | a wake | The index is in the order of time, so it is read ahead into a line for each function |
| a group's timers | a run | They take turns with its held calls |
| a showing; watches that end, or whose owner changes | a held read | The group may change between items, so a run is shared only within one state |
| held calls | a call | New writes go behind them, and none passes one that waits for a slow run |
| watchers at an entry or a site | an answer | The API gives the node 64 reads in a turn, or they would make a queue in the intake |
| a deploy | a watched group's write; a copy's renewal | |
| a verdict, or a return | a repeated call; a bid for due work; a review of seats; a refresh | Calls are repeated before watches |
| sweeps, checks of replicas, bulk births | a start, or a part | These had slices of their own, which added up |

**Figures.** Six nodes on one noisy machine, one run of each build. Four callers write to another function at the crowd's edge every 50 ms. The first three rows had three cores, and the others six.

| crowd | calls over 30 ms, before and after | the slowest, in ms | false verdicts |
| --- | --- | --- | --- |
| 10,000 groups with a timer | 34%, 4% | 388, 108 | not counted |
| 1,500 watchers with their own arguments | 19%, under 1% | 183, 41 | not counted |
| 150 groups with timers of 200 KB; one caller, whose group has one of 17 KB | 7 of 22 over 2 s, none | 4,990, 20 | not counted |
| 40 groups with 250 timers each | 21%, 0 | 607, 8 | 10, 0 |
| 1,500 writes behind a slow one | 2.9%, 0 | 103, 12 | 5, 0 |
| 1,000 groups with 250 keys that end | 24%, 4.6% | 706, 105 | 18, 9 |
| the same on three cores, without and with the allowance below | 18%, 0 | 283, 26 | 17, 0 |
| 10,000 letters | 0, 0.2% | 10, 30 | 0, 0 |
| 10,000 watches that share a read | 0.3%, 0.3% | 42, 40 | 0, 0 |
| a deploy over 3,000 watched groups | 0, 0 | 24, 26 | 0, 0 |

The last three stalled nothing at these sizes, and gained nothing. With one processor for each node, the shared watches went from 68 ms and 5 false verdicts to 7 ms and none. Letters already pass the intake, and were left alone.
One group with 1,000 writes in flight took 15,100 and 16,400 a second before, and 15,200 and 17,700 after.

**A wrong guess.** Slicing at the owner was not enough for keys that end. Its followers take updates as they come, and it was they who fell silent.
So 32 changes now count as one more wake towards a tick's 256. A node removes about 160,000 keys of a function in a second at most. No call sees those that wait.

**Options that were not built.** Chores could have been jobs of the intake. But those are refused, reordered and counted towards overload, and none of that suits a timer.
Sending all such runs to the workers would have left the commits and answers unsliced, and cost a snapshot for each.

**Left as they were.** A causal site's queued calls. Calls that an entry repeats or times out have since got a [calendar](calendars.md).
[One large write](../../bugs/serving/large-write-stalls-node.md) can't be sliced.

**Tests.** `TestATurnDoesASliceOfItsChores`, and `crowds_test.go` in the simulator, which counts the runs in each turn. The earlier code made up to 400, where 24 are allowed.
