# Lanes on threads

## The problem

A crowded cell's edge queued on one thread while two of its four cores idled. [The boundary](lane-boundary.md) was built, but with one lane behind it.

At its peak of 43,000 calls/s, at `ef2ef1d6`, an edge took 45 µs a call, or 1.9 cores:

| | µs a call |
| --- | --- |
| the loop, inside the lane (guests 3.4, store 3) | 18 |
| the loop, outside it | 2 |
| the crew: clients' sockets and their coding | 19 |
| scheduling, collecting, Pebble | 6 |

So lanes can give twice that peak on four cores, which are then full. We meant to keep them if they gave 1.6 times, and cost under 3% at 500 calls/s.

The load is the game's mix from 3,000 sockets, with 2,000 calls in flight at one edge, and with the peers and the generator on other cores. That generator is
[not part of this project](../measuring/district-runs.md#against-the-floor), and doesn't check answers. The machine was shared, and its speed fell by a third during these runs: compare only within a row.

## How to fork

A prototype (`experiments/lane-forks`), one run each, with under 3% of the time stolen:

| | thousand calls/s | cores |
| --- | --- | --- |
| one lane | 43 | 1.9 |
| four lanes, a new goroutine each, and the loop spins until they end | 56 | 3.2 |
| **four lanes at the front of the crew's queue. The loop takes those that nobody has begun, and then serves sockets** | 74 | 3.7 |
| three lanes so; eight | 67; 75 | 3.5; 3.7 |

The crew's workers hold the other cores, and Go has no priorities, so lanes need a place in the crew's own queue.

## The design

Only two steps fork: the first of a turn, and the delivery of messages that a shared one would overtake. They do so while the loop is pressed, cores are spare, and 96 events would leave its thread.
Most figures below had 16, with which more calls were late in one crowd on a busy machine.
All else runs lane by lane, and may then use shared state as before. That kept the change small.

| what lanes share | how | what lost |
| --- | --- | --- |
| The disk's keys | `lane/disk.go` hides other lanes' groups from every read, and stops the node at a write to one. So no scan had to change, and nothing stored depends on the number of lanes | Keys by lane: a new format, and a fixed number. The price is that each lane's pass reads past the others' seats |
| The store | A cache for each lane. In a fork a lane gathers 4 KiB of writes, and takes one lock for the log, the layers and Pebble | Layers for each lane, as in the prototype: a crash between their commits would tear a turn. All contended locks together are 0.7% of the profile |
| Calls for another lane's group | The whole call is handed to that lane's router, between runs | Messages to the node itself, which would need routes in every lane |
| Limits on bytes | `quota.Sum` is exact outside a fork. Within one, a lane sees the others' parts as they were | A quarter each. A full owner then lost a large group's tail, and sent snapshots; a test caught it |
| Rates of background work | `Agenda.Part` divides them. Lanes on one thread divide a turn's slice | |
| The planner | In a fork each lane has a `Twin`, whose spending is counted afterwards | A lock, which would make plans depend on timing. A planner for each lane, which would search four times on a quiet node |
| The sandbox | One runner, locked except while a guest runs. A lane that finds a module's instance taken borrows a spare | A runner for each lane, as in the prototype: four times the modules' memory |

The simulator draws one to four lanes for each run of a node, so a restart changes the number, and it runs forked lanes in a drawn order. A test plays the same seeds on goroutines, and compares the digests of all frames. It held for 200 seeds.

## Results

Thousand calls/s, with the clusters taking turns of 1.5 s: the mean, and the range of the turns.

| | `303564ee` | one lane | several | times each |
| --- | --- | --- | --- | --- |
| four lanes, nine turns | 22 (20-25) | 35 (30-40) | 61 (51-81) | 2.8; 1.76 |
| three lanes, in the same run | | | 57 (43-78) | 2.6; 1.63 |
| four lanes, seven turns | 21 (20-22) | 29 (25-32) | 48 (42-55) | 2.3; 1.66 |
| **three lanes as kept, at `6209f59c`, five turns** | 28 (23-33) | 38 (31-45) | 64 (43-78) | 2.3; 1.69 |

`tagalong bench edge --groups 10000 --duration 2s` checks its answers. It gains 1.4 to 1.7 times; its peers and load shared eight cores.

| | one lane | four lanes |
| --- | --- | --- |
| `uniform` | 31, 38, 29 | 45, 47, 55 |
| `skewed` | 37, 43, 38 | 64, 63, 68 |
| `own-sockets` | 34, 32, 36 | 50, 49, 46 |

At fixed rates, from callers that don't hold back when they are refused:

| offered, calls/s | one lane | four lanes |
| --- | --- | --- |
| 10,000 | 163 µs a call; p99 18 ms | 167 µs; 19 ms |
| 25,000 | 78 µs; mean 31 ms, p99 over 200 | 101 µs; mean 12 ms, p99 34 |
| 70,000 | 30,000 answered | 44,000 |
| 110,000 | 23,000 answered, and all replies took 47 ms on average | 32,000, and 132 ms |

### The price at a quiet edge

CPU a call on four edges and three regionals, over that with one lane. A run is 25 to 50 s from a cluster's start.

| | calls/s an edge | the two clusters | more CPU |
| --- | --- | --- | --- |
| four lanes, all run in every turn | 500 | in turn | 1.2, 4.4% |
| | 500 | at once | 6.2, 3.8, 3.8% |
| four lanes, and idle ones rest | 500 | at once, beside other work of low priority | 1.5, -0.3% |
| | 350 | at once, filling two cores | 5.6, 2.0% |
| **three lanes, and idle ones rest** | 350 | at once, on two cores, beside that other work | 1.4% |

The first form missed the rule. In profiles, about two points were colder caches: each lane has its own pools and buffers, and a turn touches two or three. About one was the walk over idle lanes, half was ticks,
and one the huge pages of a heap that grew differently at the start. So an idle lane now rests (`turn/rest.go`), and a node has one lane less than it has cores, up to four.
Resting's own gain is known only from those profiles, since it is smaller than the spread of the runs.

Lanes don't fork on a machine with no idle core, even if its other work has a low priority. Three then gave 23 thousand, and one 25.

## Wrong guesses

- **That lanes would replace guests on the crew.** `bench edge/go` gave 37 and 31 thousand calls/s with both, 23 and 22 with lanes alone, and 23 and 18 with one lane and the crew. Alone, lanes left 44% of the cores idle,
  probably because a turn waits for its slowest lane. One hot group has only one lane in any case. Both stay.
- **That stories of a stolen edge would go on testing what they did.** A message under the wrong bucket is now malformed, or a peer could give a group to two lanes. The stories' lies had no bucket, so they all passed, and seven mutants survived.
- **That a lane which awaits a commit must run in every turn**, for its hedges. Then three of four lanes did, and resting gained nothing.
