# Half the moves, with as many calls on time

**Problem.** The district at its peak made about 10,000 moves a minute, half `closer` and half back after an outage, and sent nearly one approach for each call.
The planner assumed 2.3 ms of waits and a short cut from 10 ms. With gaps and syncs of 2 ms, a write at its owner really waited 6.4 ms beyond its round trips.

## Each change, in the model

`experiments/placement-model` with `-city far-32-dense -players 8000 -minutes 10 -sync 2 -pace 2 -noise 1.3 -detect 40ms -out 0.031`, on seed 1. Shares are good to about 0.01. It charges nothing for a move.

| | on time, % | team writes, % | moves a minute | new seats |
| --- | --- | --- | --- | --- |
| before | 99.655 | 98.09 | 12,574 | 10,264 |
| A: the planner knows when the short cut is taken | 99.648 | 98.22 | 9,012 | 6,226 |
| A, and measured waits | 99.698 | 98.40 | 12,776 | 14,112 |
| A, and three times the price for one caller's optional moves | 99.606 | 98.19 | 6,730 | 1,810 |
| that, and back only after six calls | 99.609 | 98.20 | 4,148 | 1,815 |
| A, measured waits, three times the price, back after twelve calls, no near arrivals | 99.669 | 98.41 | 5,189 | 7,810 |

We had expected later hand-backs to cost calls and dearer moves to be free. It is the other way round: a group that stays at its heir is a hop of 1.5 ms away, and one that isn't followed is 4 ms away.
Measured waits win the loss back, by making only the moves that lower the risk of being late. They also bring back most of the new seats.

The product, on seeds 101 and 102, which also chose between two, three and four times the price. All rows but the first had one approach passed on in 25 s, not two.

| before, and after | on time, % | moves a minute | new seats |
| --- | --- | --- | --- |
| the district | 99.687, 99.683 | 12,980, 5,714 | 10,732, 7,890 |
| `far-32`, unpaced | 99.961, 99.956 | 14,045, 7,480 | 25,768, 17,790 |
| `far-32`, paced, syncs of 0.5 ms | 99.594, 99.583 | 13,939, 9,626 | 25,455, 24,345 |
| `far-32`, paced, syncs of 2 ms | 98.519, 98.703 | 13,939, **21,674** | 25,455, **61,172** |

In the last, idle groups had been left where their calls would be late. A smaller margin for them saved a fifth of the moves and lost 0.07 points, so it was dropped.

## Size

A busy tile of 400 KB swapped seats at each whim of its 18 samples. No fixed price brakes a group that expects 9,000 calls, so an optional move must gain more on *each call* as the group grows.
Under a drifting crowd such a group got 11 new seats in ten minutes, and now gets none (`TestALargeBusyGroupKeepsItsSeatsUnlessCallsAreLate`). The bytes of a long real run were not measured.

## Approaches

| an entry passes on, to an owner within 5 ms | sent for each call | what happened |
| --- | --- | --- |
| all | 0.80 to 0.86 | |
| no arrivals | 0.25 | `dither` in the model made 36,490 moves a minute, not 7,273: owners no longer saw that callers waver |
| one in 25 s | 0.33 | The model lost 0.18 points in `dither`, since unannounced returns looked like a crowd. The owner now infers them. A real `dither` of 40 s still made 4,539 moves, not 2,728 |
| **two in 25 s** | 0.47 | 2,626 moves |

## The short cut

It was turned on and off every half second in one real run of `far-9-dense-2ms`, on busy cores. Medians in ms, with it and without; a write at its owner took 10.2.

| hop | write | strict read |
| --- | --- | --- |
| 1.5 ms | 12.2, 13.5 | 9.0, 10.6 |
| 4 ms | 12.5, 15.3 | 9.1, 12.6 |

We had thought that its bar was too low. Only the near read can do without it. The fault was the opposite: an owner that was unpaced for a moment, as after a bid, raised the bar to 10 ms. A slow disk now lowers it for writes by itself.

An overloaded edge sees the end of its syncs late. Planning by that took such an edge in the simulator from 97% to 91% on time, so its queue is subtracted.

## Real runs

One pair each, on four shared cores with 0.1 to 1.2% stolen. The shares on time differ by no more than that machine's noise.

| before, and after | on time, % | moves |
| --- | --- | --- |
| `commute`, `far-9-dense-2ms`, 2,000 calls/s for 50 s | 96.4, 96.7 | 2,705, 670 |
| the tram timetable, `far-12`, 25 s | 99.5, 99.7 | 200, 146 |
| `dither`, `far-12`, 40 s | 98.0, 98.3 | 2,728, 2,626 |
| `hotspot`, `far-6`, 12 s | 94.6, 96.8 | 0, 0 |

In `commute` the median bounded write fell from 12.7 to 11.0 ms, and 96 of them were redirected, not 137. The short cuts took frames from 3.86 to 4.27 a call; the CPU a call was 750 and 758 µs, and the bytes copied 6.3 and 7.4 MB.
