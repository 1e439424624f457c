# Where a call's CPU goes, and what stands in the way

**Problem.** A call of the district took about 700 µs of the nodes' CPU, and the target was 525: 0.85 of the fifth release's. The floor is about a third: a skeleton that only keeps the promises took 260 where nodes took 749, on an earlier day.

**Result.** One cause was large, and is [mended](threads-on-slow-hosts.md): hot edges took threads that they didn't need. The rest is flat, and nothing else that we tried gained over 2%.

## The account

`perf` with the kernel, at 0715a4c5, on a shared virtual Xeon. One profile each, of 3 to 8 s. The first two had data in memory and 17 to 18% stolen, and the third shared its cores with other work.

| % of the CPU | `commute`, 12 edges at 500 calls/s | a crowd's two hottest edges, on threads | three nodes, saturated |
| --- | --- | --- | --- |
| *µs a call* | *570* | *383, over all nodes* | *about 75* |
| routing, copies and serving | 15 | 14 | 26 |
| the core | 7 | 7 | 11 |
| messages and frames | 9 | 7 | 9 |
| guests; their host | 7; 4 | 10; 7 | 8; 7 |
| the store; Pebble's background | 7; 2 | 7; 1 | 8; 5 |
| starting and ending syncs | 2 | 1 | 2 |
| writing to peers; reading them | 8; 7 | 7; 4 | 2; 1 |
| clients' sockets | 8 | 10 | 9 |
| sleeping, waking and polling | 11 | 12 | 2 |
| handing lanes over | | 5 | |
| ticks, and the rest of a turn | 10 | 9 | 5 |
| huge pages while the heap grows, and the collector | 4 | 1 | 4 |
| *of all that, in the kernel* | *24* | *21* | *12* |

The skeleton has the sockets, sleeps and syncs, but 1.7 frames where a call has 2.8. Its kernel took 123 µs of its 260, which is about what the nodes' takes here. So the gap is in our own code, where no function has 2%.

On machines with a disk each, starting a sync was 5% of a node, and the kernel's workers took about 100 µs more for each.

## Turns

A call of `commute` takes 3.6 turns at the edges. By what pacing saved, each costs about 28 µs beyond its work. A third of them send nothing and start no sync:

| such a turn has only | a call |
| --- | --- |
| updates, which wait for a sync | 0.30 |
| a timer, or probably the end of a real sync that a test's slow disk hides | 0.28 |
| a client's hint or ping | 0.22 |
| acks that complete nothing | 0.16 |
| other messages, or several of these | 0.3 |

All of them together are 6%. A node can't tell them from the others without waking.

## What didn't help

Ways took turns in one city, which is good to about 2%. Builds ran as two cities at once on the same cores.

| tried | CPU, as a ratio | |
| --- | --- | --- |
| Sealed datagrams between peers, with no resending | 0.98 | They would also spare TCP's bare acknowledgements: 22% of the packets between a district's machines, whose tunnels took a fifth of their CPU. That doesn't pay for a second protocol and a second open port |
| Profile-guided optimisation, from the profiles of a district on 35 machines | 1.01, 0.98 | |
| A lively loop sleeps for 2 ms at most, so that it needn't arm its far peers' sockets | 1.00 | a quarter fewer `epoll_ctl` |
| The same for its twin, at 0.75 ms | 1.03 | no `epoll_ctl`, and a tenth more wake-ups |
| No look at the sockets after a short turn | 1.00 | one `epoll_pwait` fewer for each call |
| [Pacing](no-pacing.md) | 0.90 | 1.3 ms on each write, and more calls late |

We weighed leaving a byte unread, which stops Linux from acknowledging every second small segment. It was not built: a one-way run of frames would then fill a small congestion window.

## Beside earlier builds

`commute` on `far-12-dense-2ms`, at 6,000 calls/s for 55 s, with data in memory and nothing stolen. Each pair is two cities at once on the same eleven cores, played once.

| | CPU a call, µs | on time, % | p99 at the player, ms |
| --- | --- | --- | --- |
| 4ac7e012, which paces; 30f57b2aa | 487; 500 | 99.74; 99.90 | 27.2; 24.6 |
| 0715a4c5; 30f57b2aa, on a fuller machine | 454; 448 | 98.16; 98.99 | 35.6; 30.3 |

So a call takes 1.03 of the release's CPU, where the target was 0.85. Shared cores leave few to spare, so the second row shows little of what the rule for threads saves. Groups had no backstop yet, and the counted work of `callcost` was unchanged.

## What stands in the way

The same code takes 490 µs a call at 500 calls/s an edge, and 240 at 2,200, where a call has half the frames, a third of the syncs and a third of the turns, and finds the caches warm.
A quiet edge can have that only by making calls wait for each other, which is what pacing did. So the target is missed by choice: a write is 1.3 ms sooner for it.

Three saturated nodes fill 3.8 of their four cores, at about 75 µs a call. With threads forced on they served no more. One and a half times NATS's calls would allow about 33 µs, which the first three rows of the table take by themselves.
