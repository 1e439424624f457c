# A pulse from a busy edge to its standby

## The problem

An outage went unnoticed for about 95 ms: 65 of silence at a watcher in another domain, up to 25 until its next tick, the warning's trip, and a probe.
That was over half of a busy cell's late calls ([busy-outage.md](busy-outage.md)). [Earlier](failure-detection.md) we had kept the slow detector, because a false verdict
elected every group that the node held. Once groups were elected only when called, that reason was gone.

What a false verdict still cost was the 1.5 s for which a returned node was avoided. So a node is now avoided only for as long as it was out.

## Options

| | against it |
| --- | --- |
| Beat faster to both watchers | Every node pays, though an idle one's outage costs nothing. The standby, whose verdict the clients wait for, still hears second |
| Let neighbours learn the rhythm of a node's frames | Poisson traffic has long gaps by chance, and only the node itself knows that its calls have stopped or that its host is starved |
| **Each frame to the standby promises the next** | A timer at each end |

Only the last was built. The standby is a voter of most of the edge's groups, so calls' own frames keep most promises. The period is 5 ms at 400 calls a second and more, and grows
to a tick at 80; below that there is no pulse. The promise adds the longest stall that the node has lately had, and the standby adds 7 ms for a collector's pause.
Then it warns the neighbours, and each pings for itself.

## Measured

In the simulator, 48 outages a row, from the outage to the first answer at the standby (`BenchmarkBlindness`, `far-12`, with eager elections):

| the cell's calls a second | median, ms | worst |
| --- | --- | --- |
| 150, no pulse | 88 | 106 |
| 20 | 75 | 100 |
| 150 | 35 | 49 |
| 500 | 31 | 42 |

With twelve real processes on four cores (`replay failover`, 15 outages), to the first answer *at the player*:

| | the first verdict, ms | the answer: median | worst |
| --- | --- | --- | --- |
| before | 47 to 109 | 123 | 157 |
| with the pulse, and elections on demand | 20 to 29 | 64 | 74 |

**The goal of 50 ms is met at the standby, and missed at the player.** The notice takes 7 ms to reach the phone, and its call 23 more, so the verdict would have to come within 20 ms at worst, and a phone that is between calls waits on top.
Telling the clients at the warning would save 8 ms, and make every false warning a write to thousands of sockets. We didn't build it.
Players here share sockets. With their own, the standby took about 12 µs to tell each, which at 4,000 is longer than the verdict now takes.

A pulse adds 0.05 frames to a call's 4.44 at 300 calls a second, and nothing at an idle node.

## False verdicts

Twelve edges at 300 calls a second for 20 s, with no outage (`BenchmarkBadWeather`). One stall can bring a verdict from each of 14 nodes.

| each edge stalls | verdicts: no pulse | pulse | on time, no pulse | pulse |
| --- | --- | --- | --- | --- |
| for 1 to 8 ms, every 2 s | 0 | 0 | 100% | 100% |
| for 2 to 40 ms, every second | 0 | 18 | 98.54% | 98.38% |
| for 15 to 60 ms, every 20 s | 0 | 17 | 99.92% | 99.90% |

So they do happen, and cost little: a stall that long has made its calls late anyway. A starved node has 240 stalls in the second row, and its promises soon allow for them.
In nine real runs of about a minute on a busy host, five had none, and the others one to three such stalls.
On 35 machines whose hosts took up to a fifth of their time, 90 s with eight outages had 601 verdicts, of which about 270 were true. A calmer run without the pulse had 274.

## Wrong guesses

- **Each neighbour can judge for itself.** The standby's verdict came 1 ms before the successor's, so the successor passed its calls on to the silent owner, and they waited 57 ms for a repeat.
  The node that warned now also tells its verdict, ahead of its calls. A neighbour takes it up if its own ping has had a round trip's time.
- **A node that hears nothing after a warning may be the one cut off.** That rule held up quiet neighbours' verdicts by 40 ms. The warning itself shows that they aren't.
- **A long pause is a stall to allow for.** Ten seconds after it, the next outage took up to twice as long to notice.

## The hedge and slow syncs

The hedge allowed a peer 2.5 ms beyond its round trip. With syncs of 2 ms it fired for most writes. It now allows two of the node's own median syncs, since a peer may have to wait one out.
A peer's own figure would have hidden the slow disk that the hedge is there to go round. In `far-12-dense-2ms` a strict call went from 7.9 frames and 1.43 syncs to 4.4 and 0.95, all on time.

## What is left

When a whole domain fails the standby goes too, and only the slow watchers notice. Regionals keep no pulse.
