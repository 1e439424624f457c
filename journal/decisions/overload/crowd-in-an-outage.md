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
which are slow on a busy machine. With idle cores that doesn't hold, as the next section shows.

## On 32 cores

We listed every call again, at about `ad5d082f`, in runs of 24 s with the machine a third busy. Timing every call adds some work.
Three such machines differed more than any two rules did: seed 42001 was 62% on time on one, 73% on another, and 36 to 40% on one that lost 7% of its time.
On the second, seed 42002 was 89%, seed 42003 98%, and `park` over TLS, compressed into 30 s, 44%. Only the 62 and the 98% are without the switches below.

**The margin is small.** A call has 18 ms beside its radio. These are the mean milliseconds of a strict write from the cell that is out, run at its standby, from two seconds into the outage. Calls of over 40 ms are left out of the means.

| | to the standby and back | queue and run | commit | late |
| --- | --- | --- | --- | --- |
| seed 42003, a middling cell out | 2.6 | 1.5 | 10.9 | 8% |
| seed 42002 | 2.7 | 2.3 | 10.8 | 16% |
| seed 42001, mostly a busy cell out, beside another | 3.0 | 3.1 | 13.1 | 52% |

A commit is a round trip of about 4 ms and a sync of 2. The rest is the sync in flight, and a wait for a turn at each step.
With two busy cells the standby's loop took 0.9 of a core in a profile on twelve cores, where no one item stood out.
Of all late calls in the first run, 39% were in an outage's first two seconds. Half the others were forwarded, as a quarter of all calls were.

Each rule below was switched every half second. The figures are the late calls in percent, without it and with it, leaving out those first seconds. Each pair is one run.

| rule | 32 cores | 32 cores, with 3 to 21% stolen | twelve busy cores |
| --- | --- | --- | --- |
| no guests aside | 25, 29; 28, 27 | | 20, 24; 4.7, 5.4 |
| the crew is never needed | 25, 39; 28, 35 | | 20, 11 |
| paced even when alert | 25, 24; 28, 26 | | |
| a fork from 12 events, not 96 | 25, 24; 5.5, 2.4; 0.8, 1.1; `park` 49, 42 | 83, 78; 74, 57; 61, 59 | 4.7, 6.6; 2.1, 1.7 |
| slices of 250 µs while under 8 calls wait | 25, 19; 5.5, 3.4; 0.8, 1.7; `park` 49, 51 | 84, 82; 56, 59; 54, 52 | 4.7, 2.4; 2.1, 2.6 |
| a worker spins for 1 ms before it ends | | 78, 78; 57, 54; 59, 56 | 4.7, 14 |
| a busy loop hands over every write | | 78, 84; 54, 56; 56, 54 | |

So our guess was wrong: hand-overs and unpaced loops are not the cause. With idle cores the crew pays, and without them it costs.
An earlier fork seems the same trade, and the crew's measure of spare cores doesn't tell those two machines apart. The time that its tasks wait to start might.
We kept none of these (`experiments/overload/switches.patch`).

If the standby has itself just come back, clients use their third entry for two seconds. Their busy groups are taken over there, and stay when the clients go on to the standby.
Two fifths of that cell's calls were then forwarded for the whole outage. We tried handing strict groups on, only on the machine that lost time, so it had no fair run.
It can gain little: those writes took a mean of 15.6 ms against 14.6 at the standby, which would get their work too.

The moves that seemed to stall for seconds [were miscounted](../../bugs/tools/move-stall-counts-session-wait.md).

## What failed

- **Leaving the crew's work on sockets out of "pressed"** (`experiments/overload/own-share.patch`). Switched within one run, it changed neither the late calls nor the time that guests spent aside. A test on the length of turns is the next to try.
- **Newest first from a wait of 10 ms**, in place of 50. In the simulator a burst made 6 to 34% fewer of the later calls late. The one real run, with 12 ms, was worse, and so was a closed loop's p99.
- **Clients that hedge only after 400 ms.** Hedges add a quarter to the calls of a bad first second, so we expected much. It gave 90% against 94%.
- **A wrong guess:** that alert nodes took twice the CPU. Most of that was the host, since the generator's rose too.

## What remains

- Seed 42001 has up to 842 `session_behind` refusals in a slow run, and under ten in a quick one. Some such calls waited at an edge that was out, for writes that their session had seen elsewhere.
  We [traced that later](../../bugs/clients/overlapping-calls-split-a-session.md).
- Two syncs in flight were [tried](../storage/sync-steps.md) only where a request took 0.3 ms. With syncs of 2 ms they [save 0.4 ms](slack-in-a-crowd.md) of each commit.
- At this size `park` fills all twelve cores. A third of its calls enter at another node than their owner, since a group that is on time doesn't move.
- With nine nodes on one core, `overload` had 93% of its peak in time at twice the capacity, and 16% at five times. Edges with no queue of their own refuse nothing, and take the core.
  That run had 16 false verdicts and 308 takeovers.
- One edge alone was [timed later](excess-at-one-edge.md) at twice its capacity. Pinned to a core under `hotspot`, it sent all its clients away, with 9,655 takeovers and no fault. We did not trace that run, but [others like it](../slow-nodes/work-with-no-fault.md) came from diverting to neighbours that were no better off.
  To look for harm, we later played `hotspot` for 15 s with all of `far-6` on one busy core. It had 206 takeovers and 2,682 moves, and failed, since it answered only 30% of calls. The rest got `overloaded` or, 1% of them, `timeout`.
  No answer among 412,488 operations was wrong, every group gave a final read, and full strength was back 4.5 s after the end.

## Against the build before lanes

`ef2ef1d6` and `75208feb` in turn on 32 cores, with new seeds. Each cell gives the share on time, and in brackets the share of time stolen.

| seed | `steady`, before | now | `flaky`, before | now |
| --- | --- | --- | --- | --- |
| 43301 | 3.7 (36) | 3.7 (37) | timed out | 8.8 (26) |
| 43302 | 63.3 (16) | 67.4 (13) | 18.6 (26) | 79.3 (0) |
| 43303 | 99.07 (0) | 98.05 (0) | 96.0 (0) | 95.2 (0) |

Only the last pair can be compared, and there **today's build is a point worse** in both, with a median 0.4 ms later. So lanes and the changes above have not been shown to help a crowd.
In the first pair it also refused more: 23% of `steady`'s calls, against 6%. In the second, `steady` had 6,906 takeovers with no fault, against 144, so a crowd on a slow host still sets them off.
At `507b91b4`, seed 43103 gave 99.34% in `steady`, with 0.1% stolen.
