# A crowd in an outage

## The problem

Twenty thousand players each call once a second on `far-6-dense-2ms`. With nothing out, 99.85% of calls were on time. With one edge always out, 81% were, and in `park` 23%.

Runs were of 10 to 60 s, with the nodes and the generator on twelve cores of a machine whose other cores were busy. The limit on open files gave 6,472 players their own sockets.
Threads there waited for a core about as long as they ran, and like runs ranged from 45 to 81% on time. **So no single pair below proves a gain, and the goal of 99% was not reached.**
We listed every call with its `Timing`, and took profiles and execution traces at the start of outages.

## What we found, and changed

| seen | change | by itself |
| --- | --- | --- |
| Every hit on a lobby ended its 20 watchers' reads, and each asked again. Four in five had the result already | A watch names a digest of its result, and the owner holds the read while a shared run gives the same | `park`: 23 to 35% on time, 17 to 9% refused, 11.4 to 10.2 messages a call |
| An outage brought notices to 13,000 sockets. The generator read them ahead of its calls, which were sent late in every cell | It reads 48 a beat, and at once those of a phone that calls. A lone client is told without a goroutine | At half the load, the worst mean lag over 20 ms fell from 34 and 17 ms to 14 and 5, in two outages |
| A client that only watched woke ten times a second | It sleeps until a ping is due | That timer took a fifth of a core in a profile; not timed again |
| An edge came back as another went out. Every commit needed it, and its turns were full of what it had missed | While it settles, it takes lazy and large updates as [chores](chores.md). A call's update first takes those of its own group | In the simulator, 64 calls of 100 to other groups were late, and now at most 5 |
| The standby queued for its first second, while a quarter of its calls were bids. It then diverted clients, paced its starts, and refused. Calls at another node than their owner rose from 1,200 a second to 5,000, and stayed | For 3 s after a close neighbour goes out, a queue is no cause to divert, and its growth proves no overload | At 17,000 calls/s, 59% were on time, and 94% with no diverting for a queue; the first run also met more noise. The rule as built had no fair run with a busy cell out. In the simulator a rush of 1.5 s had 2,359 refusals, and now none |

The last has a price: a standby that really can't take two cells sheds them 3 s later.

A held read keeps its `After`. It may have slept through writes that never commit, and another owner gives those versions out again.
It is not held if the run asked for its caller, or if the code has changed, since it may stand for other watchers.

## Switching within one run

To get past the noise, one run changed its rules every half second. These are the late calls of six rounds, with one edge out throughout, at 17,000 calls/s and with lanes as at `d2846e44`.

| | late |
| --- | --- |
| as built | 37% |
| no guests set aside | 25% |
| nor any fork of the lanes | 17% |
| a gap of at least 0.6 ms, even for a node that is alert | 39% |
| that gap, with neither hand-over | 21% |
| alert for 12 ms after a bid, in place of 200 | 30% |

In an outage bids keep every edge unpaced. Its loop then fills its time with short turns, counts as pressed, and hands over work that it had time for. Each call waits for several more wake-ups,
which are slow on a busy machine. On a quiet one the harm may be less.

## What failed

- **Leaving the crew's work on sockets out of "pressed"** (`experiments/overload/own-share.patch`). Switched within one run, it changed neither the late calls nor the time that guests spent aside. A test on the length of turns is the next to try.
- **Newest first from a wait of 10 ms**, in place of 50. In the simulator a burst made 6 to 34% fewer of the later calls late. The one real run, with 12 ms, was worse, and so was a closed loop's p99.
- **Clients that hedge only after 400 ms.** Hedges add a quarter to the calls of a bad first second, so we expected much. It gave 90% against 94%.
- **A wrong guess:** that alert nodes took twice the CPU. Most of that was the host, since the generator's rose too.

## What remains

- At this size `park` fills all twelve cores. A third of its calls enter at another node than their owner, since a group that is on time doesn't move.
- With nine nodes on one core, `overload` had 93% of its peak in time at twice the capacity, and 16% at five times. Edges with no queue of their own refuse nothing, and take the core.
  That run had 16 false verdicts and 308 takeovers.
- One edge alone could not be timed at twice its capacity. Pinned to a core under `hotspot`, it sent all its clients away, with 9,655 takeovers and no fault. We did not trace why.
