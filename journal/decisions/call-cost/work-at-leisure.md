# Work that nobody waits for rides on work that somebody does

## The problem

One far metro (35 nodes) on an 8-core virtual machine took 4.4 ms of CPU a call at 1,000 calls/s, and was saturated at 5,000,
where 9% of calls were on time. No function stood out in the profile. The cost was wake-ups: each frame and each sync wakes a
process whose caches are cold. Moves made it worse, since each is four rounds on five seats, all sent at once.

## What we did

Every update, sync and answer is now either awaited by a caller or not. Those that aren't (a move's rounds, a restamp, the far
replica's writes, publications to the directory) wait up to 100 ms for a frame or a sync that a call is paying for. If a call
arrives behind them, it hurries them. Heartbeats go to one watcher a tick, by turns.

At 2,500 calls/s, with the own log landing at the same time, so that the two can't be told apart: 60.0% on time and 2,385 µs a
call before, 89.1% and 1,754 µs after. One run each, on different machines.

## The spare seat

With five seats a write needs two followers. Sending it to a third at once costs two frames and a sync.

| followers sent a write at once | on time | CPU a call | p99 |
| --- | --- | --- | --- |
| two | 81.5% | 2,005 µs | 71 ms |
| three | 89.1% | 1,754 µs | 61 ms |

We expected two to be a quarter cheaper, and a little later only during a partner's outage. It was neither cheaper nor nearly as
punctual: on a busy machine the slower of two is often late, and each late one is then resent to all. These are single runs on
two machines whose speeds differ, so the CPU column proves little. Three stayed, until writes were cheap enough for [a second look](../consensus/nearest-quorum.md).

## What was left

About 7.5 frames, 2.7 syncs and 14 wake-ups for each call in the far city. That is nothing to an edge box with four cores and
500 calls/s. It is most of a test machine that holds 35 or 105 of them, and the misses there are mostly its queues.
Since [one sync](../consensus/one-sync.md), [lazy causal commits](../bounded-and-causal/causal-writes.md) and the hedge it is 4.6 frames and 1.6 syncs.
