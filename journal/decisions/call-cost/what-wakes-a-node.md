# What wakes a node, and what forces its frames out

**Problem.** Sleeping, waking and peers' sockets are [nearly two fifths of a call](floor-of-a-call.md). We expected to find lazy messages in frames of their own, beats beside traffic, and timers that ring for nothing.

**Result. There are hardly any.** What could go was [TCP's own packets](bare-acknowledgements.md).

## The count

`commute` on real nodes at 4,000 calls/s, with one edge out, on seven shared cores. `experiments/wire-counts/causes.patch` counts, here over 12 s of one run each.

| for each call | `far-8-dense-2ms` | `far-9-dense`, less 2 ms of network |
| --- | --- | --- |
| **frames** | 3.84 | 3.08 |
| for a prompt update or its ack | 2.68 | 2.25 |
| for a forwarded call, its answer, or a short cut | 0.77 | 0.28 |
| for a takeover | 0.09 | 0.16 |
| for a message that had a few milliseconds to spare | 0.09 | 0.06 |
| lazy | 0.08 | 0.12 |
| beats, pulses and probes | 0.09 | 0.17 |
| **wake-ups of the loop** | 2.59 | 2.32 |
| for a frame | 1.57 | 1.32 |
| for a client | 0.29 | 0.32 |
| for the end of a sync | 0.38 | 0.15 |
| for a tick, a pulse, or work that was put off | 0.10 | 0.21 |
| with no turn, nearly all for a frame whose injected delay hadn't passed | 0.23 | 0.31 |

So four frames in five or more have a caller waiting, and the wake-ups that buy nothing are the test's own. A minute into a run the runtime's monitor thread added 0.36 context switches a call, and its other threads 0.17, from a dozen small causes.

## Sharing more frames

On a noisy host the twin's frames [give up their spare time](spare-frames.md#does-it-make-calls-late). We took that for a reason why full machines send more. The simulator played `far-12-dense` at 500 calls/s an edge, for two seeds of 10 s (`shares.patch`):

| | calm: frames | syncs | noisy: frames | syncs | on time, % |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 2.69 | 0.76 | 3.74 | 0.84 | 99.19 |
| they never wait | 2.83 | 0.76 | 3.75 | 0.85 | 99.20 |
| they always do | 2.69 | 0.76 | 3.67 | 0.85 | 99.11 |
| and a write's update waits for a third of its time | 2.62 | 0.94 | 3.57 | 0.95 | 99.19 |

It is 0.07 of the 1.05 frames that noise adds. The last row pays for each frame with up to two and a half syncs. Nothing was changed.

## Approaches and renewals

Among 100 edges these were three in four of the calls between nodes, so they looked like the largest thing left. But they ride on other frames. In those edges' profiles approaches took 4.0% of the CPU, of which placing groups was 1.5, and renewals 0.7%. Their messages add about 1%.
Three in four of the approaches that leave an entry are of strict groups, whose placement goes by them. Those of shared groups next door could be left out, for about 0.3%. That is [as we found before](reminders-and-renewals.md), and they stay.

## What stands in the way

Two calls in three need a quorum of four frames, and each frame's cost is spread thin. In the profiles of 100 edges on real machines, the kernel's sending is 10% of a node, its receiving 3%, Go's sleeping 7%, the loop's own polls and timer 3%, and TLS 2%.
No other function of the transport, the loop or the frames has 1%. Only [pacing](no-pacing.md) took many wake-ups away, and it made calls late.
