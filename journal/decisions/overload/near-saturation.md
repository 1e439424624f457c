# When a node is only just short

[The rule for overload](overload.md) was tuned at two and five times capacity. With about a fifth less processor than it needs, `commute` then did worse than with no rule: a seventh of its calls were refused,
by nodes that could have answered them all. On real machines, one edge that began to shed groups stayed 20 to 30% on time to the end of the run, and made 14,758 moves in 70 s.

## Why

A call's cost isn't fixed. The same nine edges spent 410 µs on one at 4,000 calls/s, 280 at 7,000 and 200 at 10,000, because fuller turns share their frames and syncs. So a node that is just short catches up by itself, and three of our reactions stopped it.

| reaction | harm |
| --- | --- |
| Slices of 0.25 ms, from the third rise of a queue of any length | A turn then starts three calls. A node that also waits for a core gets few turns, so the queue grew for real |
| Pacing, after one bad tenth of a second | Where a neighbour or the host made calls late, it cured nothing, fell to its floor, and made the queue that proved overload |
| Shedding 200 groups a second, and dropping all copies | A move costs some fifteen calls, and saves only part of each later one. A dropped copy turns a local read into a forwarded one |

## What changed

- Pacing needs three late samples in a row, and short slices come only with it. If calls are still late at its floor, it stops for 5 s.
- A queue is overload once it has kept growing and holds a second of work, or half of its memory. The count of 2,048 is gone. A closed loop is refused only if its calls take a second already, and only just after it has grown.
  `bench counter/hot/socket --callers 4096` has no failed call.
- An edge that waits for its processor sheds only groups hotter than a bar, which rises with each and halves every second. That is about ten a second, and the busiest. It keeps its copies. One that waits for its disk sheds as before.
- The limits on memory and on a player's rate name a pause too, once their refusals have gone on for 1 s and 5 s. They can't from the first, since a burst gets through only by trying again, and clients ration the repeats of a refusal that names one.

## Figures

`replay commute --duration 20s --players 2500 --rate 3600` on `far-6-dense`, with all nine nodes on one core and one edge always out. Two clusters ran at once, and swapped cores between pairs. The host was busy, so compare only within a row.

| on time; answered, % | `0ae75c0` | with the first three changes |
| --- | --- | --- |
| pair 1 | 46.5; 84.9 | 58.2; 92.9 |
| pair 2 | 46.6; 90.0 | 71.1; 100 |
| pair 3, with other changes too | 39.6; 92.3 | 65.0; 98.0 |
| pair 4, the same | 65.3; 100 | 80.2; 100 |
| pair 5, at 760cccd, with 5% of the host's time stolen | 16.3; 80.5 | 32.4; 81.8 |

The goal of 75% is met in one run of five, and two more without a partner of `0ae75c0` had 53 and 60%. Moves were 871 to 1,708 a run, against 615 to 1,533. We did not calibrate this load to exactly a fifth short.

Calls in time against capacity, in the simulator (`BenchmarkOverload`, one seed):

| | own processors: 2x | 5x | shared: 2x | 5x |
| --- | --- | --- | --- | --- |
| `0ae75c0` | 86% | 69% | 95% | 75% |
| now | 97% | 63% | 106% | 76% |

The gain at 2x came from setting the pace's floor by a mean rate. On real nodes one sample after a stall had put the floor above the load, so the pace never held. That cure gained nothing there: 13 and 15% on time at three times capacity, against 16 and 16.
With nine real nodes on two cores, `replay overload` has 69% of its peak in time at 2x and 30% at 5x, and is back to normal within a second. Most calls are answered, late.

## What failed

- **Pace only once overload is proven.** It was the obvious cure, and the best at this load. But twice the rate that is in time is hardly more than full turns can answer, so the queue took seconds to prove anything. Calls in time at 2x fell from 8,900 a second to 2,600, and on a shared processor from 6,100 to 260.
- **Slices of 20 ms** were worse in the one pair that tried them alone: 50% against 76.
- **Reading sockets only every 2 ms** showed nothing beyond the noise.
- **A steeper price for moves under strain**, e for each 2 ms. With no moves of choice at all, two pairs had gained 14 and 12 points. The price gave 46 and 51% against 53 and 60.
- **A harder pace**, with a floor of 0.3 and no need for a growing queue, gave 75 and 94% at 5x in the simulator. Real nodes had 20 and 17% on time against 17 and 16, and answered 48 and 71% against 78 and 75.
- **A second of work was no proof just after an overload.** Callers in a closed loop refilled the queue as refusals ended, and at the paced rate it looked long, for 5 seeds of 24. Growth must then last twice as long.
- **Longer pauses for refused callers** moved the simulator's four figures both ways.

## What remains

Overload that begins suddenly on a shared core still brings false verdicts: 71, with 231 takeovers, in 350,000 calls of `replay overload`. They come in its first tenths of a second, when a node is stopped for 35 to 130 ms and its judges
have yet to be late themselves. That can't be told from an outage in the time allowed. Caution then ends them.
Since edges have begun to divert their clients, the same replay on two cores has 6 verdicts, but 3,268 takeovers, by which groups follow those clients.
