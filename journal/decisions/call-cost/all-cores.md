# One loop, and a crew for the other cores

## The problem

An edge with four cores used fewer than two, however many calls waited. We wanted a busy node to use them all, and a quiet one to stay on one thread.

An [earlier run](../measuring/district-runs.md#against-the-floor) had 24,200 calls/s on one core and 25,800 on four. We could not repeat that: with the peers and the generator on cores of their own,
four cores gave 1.4 to 1.8 times one. The peers then used about one core of their two or three, and the same generator drove the skeleton faster. The loop was the limit.

## Where the time went

One edge is entry and owner of the game's mix, with a socket for each of 3,000 players and 1,000 calls in flight. µs a call, from `perf record -g`, one run each at 33,000 and 38,000 calls/s:

| | before: on the loop | beside it | with the crew: on the loop | beside it |
| --- | --- | --- | --- | --- |
| the node's logic | 16.6 | | 14.3 | |
| guests, and reads of the store | 4.1 | | 7.4 | |
| writes to the store | 2.5 | 1.2 | 2.2 | 0.8 |
| encoding answers, and their accounts | 2.9 | 0.2 | 0.9 | 1.9 |
| writing to peers, with TLS | 1.2 | | | 0.8 |
| reading from them | 1.0 | | 0.8 | |
| polling clients | 1.2 | | 0.2 | 0.8 |
| reading and writing clients' sockets | 0.3 | 25.3 | | 20.1 |
| scheduling, collecting, the rest | 0.5 | 3.8 | 0.4 | 2.9 |
| **all** | **30.3** | **30.5** | **26.2** | **27.3** |

The guests' row differs because placement had moved more groups away in the first run. Half of a call had left the loop already, once many sockets were ready at once.
The node's logic has no peak: its largest item is a lookup that misses the cache, at 1.1 µs.

## What each design can reach

A node's peak is the lesser of one call for each loop's worth of time, and four cores over the whole. From the first two columns, as a multiple of the peak then:

| design | left on the loop, µs | samples | a guest of 60 µs |
| --- | --- | --- | --- |
| as it was | 30.3 | 1 | 1 |
| sockets and answers leave the loop | 25.2 | 1.2 | 1.06 |
| and guests, at 5 µs for each hand-over | 26.1 | 1.16 | 2.8 |
| and guests at no price, which can't be built | 21.1 | 1.44 | 3.0 |
| lanes: the node's logic on every core | | 2.0 | 3.0 |

Lanes go furthest with small guests, and stop at twice, since four cores are then full. Every part of the node would have to know its lane: the router, the table, copies, the store's cache and layers,
the frames, and the testimony that exposes [old disks](../old-disks/old-disks.md). A quiet node would also visit four sets of cold structures for each turn.
We built the pipeline, which leaves the state machine and its proofs alone, and gets most of what lanes would for a studio's functions. **Lanes were not built**, so their row is arithmetic.

## The crew

The loop hands tasks to up to one goroutine for each other core (`internal/crew`). With no tasks there are no goroutines.

| rule | why |
| --- | --- |
| The load is the loop's time and the crew's together, over about 200 ms | It doesn't fall when work is handed over, so it needs no second mark to end at |
| From 55% of a core, answers and frames are encoded and written beside the loop | Below that few events wait, and a wake-up costs more than the writes |
| From 90%, guests too | A guest has to come back, which costs its call a turn |
| Only while the machine has cores to spare | See [below](#three-nodes-on-four-cores) |
| Frames for peers go first, and a task serves 16 connections at most | Calls wait on frames, and the pulse rides on them. Go has no priorities, so the queue is ours |
| The loop takes back a task that has waited 1 ms | Go lets a new goroutine wait 10 ms while the collector or long calls have the other cores |
| Peers are still read on the loop | It is 3% of the loop, and would add a turn to each step of a commit. Not tried |

## Guests aside

A [worker](../functions/long-calls.md) sets 16 MiB aside for each call, so a 2 GB edge starts a dozen in a turn. Calls that would fit a turn need none of that: they run in batches on the crew, under a turn's limits.
To the node they are slow calls, which it could already handle, and the simulator draws them.

| try | thousand calls/s, without and with | what it showed |
| --- | --- | --- |
| On a snapshot of the store | 14.2, 13.9; with static placement 8.3, 9.9 | Making and closing Pebble's iterator cost the loop 8 µs a call, and reads that pass the cache by cost 35 beside it |
| On a copy of the group's values, up to 64 KiB | with static placement 11.0, 23.5 | Kept |

A write holds back its group's next one until it is back, so a group that was written in the last 20 ms keeps its writes in the turn. So does a call that rides on [a bid](../outages/bids.md).
When the crew is 3 ms behind, the loop runs guests itself, which is also how its intake comes to see an overload.

This found a fault. At a causal site, writes behind a slow one waited for the next tick, so such a site took 40 writes a second.

## Results

On a 32-core virtual machine that ran two or three of these at once, on separate cores. Builds took turns, in three rounds. *Before* is `0ae75c0`; *after* has other changes too.
The generator is that of [the skeleton](../measuring/district-runs.md#against-the-floor), which is not part of this project, and doesn't check answers. A studio's functions are Lanternfield's in Go, with 30 items to an inventory.

| one edge's peak, thousand calls/s | before | after, with a quicker guest compiler that was not kept | after, at `8f880c1` |
| --- | --- | --- | --- |
| the skeleton, on one core | | 30.9, 40.5, 31.1 | 41.0, 39.1, 39.0 |
| samples, one core | 17.4, 17.0, 14.9 | 15.8, 21.4, 15.8 | 16.8, 13.7, 17.5 |
| samples, four cores | 25.4, 27.5, 20.9; 25.7, 23.7, 26.9 | 31.6, 34.6, 32.5 | 29.2, 29.1, 25.0 |
| a studio's functions, four cores | 8.9, 10.7, 8.1; 10.4, 11.7, 10.9 | 28.7, 30.8, 26.5 | 33.6, 23.5, 27.4 |
| the same with every guest in the turn | | 14.7, 16.1, 13.0 | |

A studio's functions now use 3.0 to 3.5 cores, where they used 1.3, and serve 2.0 to 3.2 times the calls. Stepping aside alone doubles their peak. **The samples still use under two.** They gain about a tenth, and reach 0.64 to 0.74 times the skeleton, so the goal of 2.1 is missed. On one core they reach 0.35 to 0.45, against a goal of 0.65.
The loop now holds little but the node's logic, the store and small guests: 2.2 µs of 26 are anything else. Only cheaper logic, or lanes, would raise that peak.

| an edge's calls/s | CPU a call, µs: before | after | p99, ms: before | after |
| --- | --- | --- | --- | --- |
| 500, on each of four edges | 455, 443, 451 | 430, 391, 412 | 12.8, 12.2, 12.6 | 12.1, 12.2, 12.1 |
| 5,000 | 95, 137, 97 | 95, 123, 102 | 12.4, 33.3, 12.0 | 12.6, 13.4, 14.2 |
| 15,000 | 87, 83, 82 | 107, 102, 101 | 27.5, 34.0, 25.4 | 18.6, 19.6, 23.4 |

So a busy edge pays a quarter more CPU for its shorter queue. On this machine 5,000 calls/s don't make a loop busy. On slower ones they do, and the share of such a cell that is on time was not measured.

## Three nodes on four cores

Thousand calls/s of `tagalong bench counter/skewed/socket counter/uniform/socket --duration 3s --groups 20000`, and a write's p99 in ms. Each is the mean of three rounds of both cases, and single rounds differ from it by up to a fifth.

| | calls/s | p99 |
| --- | --- | --- |
| the first release, `da3cb78` | 58.8 | 54 |
| before | 61.2 | 70 |
| after, with the crew whenever the loop is busy | 56.2 | 71 |
| with the crew only for many sockets at once | 59.3 | 74 |
| after, with no ranks in the intake | 53.8 | 68 |
| with no slices in it | 59.1 | 58 |
| with neither | 63.6 | 44 |

A hand-over loses where no core is idle. So a busy node now reads its cores' idle time, and does without the crew unless 1.25 cores are spare (less, if it has few).
The loss of rate since the first release, which [earlier runs](../measuring/district-runs.md#saturated) had shown, did not appear. The longer p99 did, and goes with [the intake's](../overload/overload.md) slices, which make a queue of a closed loop.
We didn't find which of its rules for that queue is the cause. The slices keep beats on time in an overload, so they stay.

Over HTTP (`experiments/peers/run.sh`, skewed and uniform) we then had 39 to 48 thousand calls/s, against 40 to 51 before and etcd 3.7.5's 28 to 35: 1.3 to 1.6 times, where the goal is three.
Of 91 µs in one profile, the sockets' system calls took 21, and parsing and encoding HTTP about 6. The nodes' logic, store and guests took 45, which is all that three times etcd allows. HTTP itself has little left to give.

## Collections

We forced collections back to back, about eight a second, on an edge with a heap of 170 MB at 2,500 calls/s. Percent of calls over 18 ms, in six runs; the last three shared the edge's cores with its peers:

| | late |
| --- | --- |
| no collections | 0, 0.05, 0; 0, 0, 0 |
| collections | 1.44, 0.49, 0.18; 0.29, 0.20, 0.65 |
| without the crew meanwhile | 1.25, 1.19, 0.04; 0.87, 0.53, 0.63 |
| with time slices of 0.2 ms from the kernel | 0.76, 0.40, 0.70; 0.32, 0.87, 1.10 |
| with two of Go's processors held asleep, so that two cores stay free | 0.65, 0.32, 1.03; 0.42, 0.36, 0.46 |
| both of those | 0.35, 0.44, 0.33; 0.31, 0.17, 0.05 |

In 51 marks, the kernel took the loop's thread off its core 23 to 35 times, for 4 to 5 ms each, mostly for another process: the mark had left no core free. Go's own scheduler delayed it about half as often at most, and assists hardly ever.
Holding processors asleep lengthens each mark, so its row has fewer collections too. With short slices it may halve the harm, but it depends on the runtime's insides, and our first version hung the process.
**Nothing was changed, and a second with a collection is still worse.** The rig is `experiments/parked-processors/park.patch`.

## Wrong guesses

- **That a first mark of 45%, in any 50 ms, and an end at 22% would leave usual edges alone.** On slow virtual machines their loops take 25 to 35%. One noisy period switched the crew on for good, for 12% more CPU a call.
- **That the samples' guests were worth handing over.** From 12 µs they gave 31.6, 34.6 and 32.5 thousand calls/s, against 36.8, 36.4 and 30.8 in the turn. The mark is now 20 µs.
  Even answering them from a table, as a bound, gave only 46 against 33.
- **That short turns would keep calls in the cache**, now that a turn's end is cheap. Starting calls for 0.3 ms at a time in place of 2 gave 27.8 against 32.5, with twice the frames.
- **That nodes which share their cores lose nothing by it.** On a noisy machine three served 41, 42 and 51 thousand calls/s over HTTP with the crew, and 37, 41 and 46 with none. A quieter one showed the loss above.
- **That answers may overtake each other**, since the protocol allows it. A test relied on their order, and so might a client. They keep it.
