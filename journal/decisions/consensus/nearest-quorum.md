# A hedge in place of the spare follower

## The problem

With five seats a call needs two followers, and we sent it to three, so that no slow or newly failed one could make it late
([an early trial](../call-cost/work-at-leisure.md#the-spare-seat) had favoured that). But a sync costs five wake-ups and a frame about one and a half, and the town
on one machine had become limited by just those. The third follower's were the largest cost that no call needed.

## Options

| | followers asked at once | when one is slow |
| --- | --- | --- |
| spare | three | nothing is lost |
| none | two | the call waits for the next tick, up to 37 ms |
| **hedge** | two, and the heir if it isn't one of them | all are asked 2.5 ms after its answer was due, and later calls go round it for 100 ms |

The hedge sets no timer. One would fire for nearly every call, and cost most of what the spare did. A node with calls has a turn every millisecond or two anyway.

The far town on one 32-core machine, seed 7, 50 s, in the order run:

| | on time, with about 17% of the machine's time taken by its host | on time, undisturbed | CPU a call, undisturbed |
| --- | --- | --- | --- |
| none | 93.0, 96.5 | 99.64 | 784 µs |
| spare | 91.6 | 99.73, 99.63 | 913, 915 µs |

So the spare bought little even against no hedge at all. Then one far metro on 8 cores at 3,000 calls/s, in turn on the same machine:

| | spare: on time | hedge | spare: syncs and frames a second | hedge |
| --- | --- | --- | --- | --- |
| first hedge, seed 7 | 99.92, 99.93 | 99.87, 99.83 | 5,550 and 16,300 | 4,680 and 13,600 |
| with the heir, seed 11; 1.1% and 0.4% stolen | 99.77 | 99.85 | 5,680 and 16,700 | 4,800 and 14,100 |
| with the heir, seed 12; 12% stolen | 93.7, 92.5 | 94.6, 93.8 | 5,120 and 15,800 | 4,470 and 14,000 |

We kept the hedge for its 15% fewer syncs and frames. **These runs don't show it to be as punctual as the spare**: the first pair says that it isn't, and the others are
within what stolen time does. On edges that have their own cores and disks the spare may be the better choice. It is in `experiments/spare-seat`.

## The same for a site's buddy

In a list of one idle metro's late calls, about a tenth of those outside the failed cell were causal writes of 40 to 60 ms, all in the first moments of a buddy's outage. They had waited for a tick to try the next buddy.
They now have this hedge, with the same grace. In the simulator a write whose buddy is silent takes 14 ms, and 39 without the check at each turn.

## Wrong guesses

- That the nearest quorum always includes the heir. A story about a far heir failed at once: it lacked the last write, and so couldn't take over. The heir is now always sent a write at once.
- That a hedge should fire on lateness alone. Under overload everything is late, and it would add half as much load again. Its grace grows with the lateness that all peers share.
