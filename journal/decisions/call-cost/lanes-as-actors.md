# Lanes as actors

## The problem

In `flaky` at 20,000 calls/s on six edges, 71% of calls were on time, and the machine was 31% busy. The busiest edge's one loop was full while its process used two cores of four.
[Lanes forked](lanes-on-threads.md) only for 96 events, by when calls were late, and each turn then waited for its slowest lane. A write waits for about five turns, so turns of 2 ms use up its slack.
Forking from 8 events was worse: 52% against 62%.

The roofline is the edge's four cores. Its loop spent about 115 µs on each call that entered, a third of it outside the lanes. So three lanes should bear the 10,000 calls/s of two hot cells, each at under half a core.

## The design

Each lane takes its own turns, and the rest of the node, the hub, only sorts what comes and sends what returns. [Architecture](../../../docs/internals/architecture.md#lanes) has the rules.

**A lane changes hands.** It is parked, and the hub's to use as before, or detached for one turn. So no queue has a lock, and every rule of the form "merge before a frame leaves or a sync starts" holds as it did.

| question | choice | what lost |
| --- | --- | --- |
| How does a lane read the shared parts? | From a twin: a shallow copy, made by the hub into the lane's own memory. Only the peers that were touched are copied | An immutable snapshot that the hub publishes: some sixty methods would be written twice, and each frame would leave garbage. A lock for readers and a writer: the hub works thousands of times a second, and each time would stop every lane. A lock around each read: a verdict could change within a call, in ways that the simulator can't play |
| The catalog, the table of owners, operators' work? | They change only while lanes are parked, which is the default. Only a short list of frequent work goes on beside lanes | The reverse default. A change that forgets to park would be a race; one that parks too often is only slow |
| Who writes frames and answers? | The hub. But a lane's goroutine takes the hub's turn if that is idle, so usually nothing is woken | Each lane under a lock of the connection. Frames would be smaller, and each lane would have to log its own early promises |
| When does a sync start? | At once. [Each lane numbers its own writes](../old-disks/marks-of-lanes.md) | Closing a mark, and waiting for the lanes that hold it: that adds a turn to every sync |
| A lane that hangs? | Each tick parks, so the node falls silent | A watchdog |
| When are lanes detached? | From 55% of a core, for a second at a time. [A longer hold kept itself wanted](../../bugs/serving/threads-keep-themselves-wanted.md) | Deciding at each turn, by the work at hand: [see below](#small-turns-at-the-hub) |

The options that lost were weighed and not built, except the last.

## Results

`experiments/crowd/play`, for 30 s with seed 1: 20,000 players at 20,000 calls/s on `far-6-dense-2ms`, with as many sockets of their own as the nodes' files allow. Each table had a fresh virtual machine of 32 cores.
These are single runs, in their order, and each passed the check. One build played the first table, with a switch, so it shows the threads' gain by itself. There, an edge that had been busy kept its threads.

| | lanes | stolen, % | on time, % | refused, % | CPU a call, µs | late: queueing | own cell out | others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flaky`, the machine's first run | on threads | 0.6 | 89.5 | 0 | 529 | 38,597 | 15,282 | 10,133 |
| `flaky` | on one thread | 0.1 | 70.4 | one call | 323 | 124,008 | 32,568 | 24,617 |
| `flaky` | on threads, paced by 0.4 ms | 0.2 | 96.6 | 0 | 464 | 9,428 | 8,321 | 3,041 |
| `flaky` | **on threads** | 0.1 | **97.6** | 0 | 486 | 7,665 | 4,930 | 2,248 |
| `steady` | **on threads** | 0.2 | **99.94** | 0 | 527 | 265 | | 117 |
| `steady` | on one thread | 0.3 | 98.87 | 0 | 332 | 6,784 | | 105 |

In its busiest second an edge ran 10,000 functions on 3.0 cores: 0.6 in the hub's turns, and 1.3 in the lanes'. About 50 of their 7,200 turns took over 1 ms. On one thread, all 344 did.

`tagalong bench edge --groups 10000 --duration 3s`, on a shared machine, gave 66,500 and 62,600 calls/s for `uniform`, against 45,500 with forks; and 56,100 and 55,600 for `own-sockets`, against 46,500. The CPU a call was the same or less.

### Small turns at the hub

To save CPU, we let a busy hub run the lanes itself while all were back and fewer than six events waited (`experiments/lane-threads`). *From one* is the same build with that limit at one event, which at a hot edge is nearly what we kept.
Both have all else that has changed since the last release, `4ac7e012`.

| | build | stolen, % | on time, % | refused, % | CPU a call, µs |
| --- | --- | --- | --- | --- | --- |
| `flaky` | from six | 0.1 | 92.0 | 0 | 467 |
| `flaky` | `4ac7e012` | 1.4 | 53.7 | 0.9 | 408 |
| `flaky` | from one | 1.2 | 97.0 | 0 | 476 |
| `steady` | from six | 22 | 96.0 | 0 | 475 |
| `flaky`, seed 2; it failed, as its generator lagged | from six | 22 | 72.5 | 2.6 | 473 |

| `bench crowd --groups 5000 --callers 500 --duration 3s`, with data in memory | `4ac7e012` | from one | from six |
| --- | --- | --- | --- |
| calls/s at 99.9% on time, in steps of a quarter | 7,800 | 19,100 | 23,800 |
| the same, while much time was stolen | 6,300 | | 15,300 |

It saved next to nothing, since at a hot edge some lane is nearly always out. Its one good run of `flaky` was worse, perhaps by chance, so it was not kept. It was not timed at edges that are only just busy, where it may yet pay.

### The price at a quiet edge

A quiet node detaches nothing. It still pays for mailboxes, and for noting which peers it touches. `callcost`'s game, with one lane, took 6.60 s of CPU against 6.49 (medians of ten in turn, on a busy machine; 6.37 against 6.33 at best).

## Wrong guesses

- **That the hub's messages could overtake the lanes'.** It is safe, since the network may reorder them too. But a story of a roll call rests on the order, and such messages are rare. So they still have all lanes' mail delivered first. Only those of liveness don't.
- **That the lanes' verdicts on overload need no longer agree.** A node that has no core to spare runs them on one thread, where they must. So must they [on threads](../overload/excess-on-threads.md).
- **That pacing would win back the CPU.** A gap of 0.4 ms saved 5%, and was no more on time.
- **That a hub past half a core needs its work moved.** It takes 0.55 to 0.63 at a hot edge, but in 7,000 turns a second, for which an event waits 50 µs. Its turns grow with the load, and at the peak all four cores are full.
- **That forks had shown all the races.** Two methods of the catalog changed it from within a lane, on rare paths. They now do so outside.

## What is left

- Threads cost half as much CPU again, short of the peak: each hand-over wakes a cold core, and small turns send small frames.
- A park waits for whole turns. At a swamped edge that took up to a tenth of the hub's time. Lanes could cut their turns short.
- A twin is shallow. Only the race detector, which [the simulator can use](../../../docs/internals/checking.md), finds a view that reads a slice which the hub is changing.
