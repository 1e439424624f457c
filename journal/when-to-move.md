# When a group moves

Moving at every change of cell is too much, and a rarely called group cannot learn from its own calls that its player has left.
Figures are from `experiments/placement-model/results.txt` unless they say "real".

| far town, `commute` | on time | personal strict | moves a minute |
| --- | --- | --- | --- |
| static | 98.587% | 97.367% | 0 |
| greedy | 99.660% | 99.709% | 71,303 |
| follow | 99.822% | 99.807% | 11,857 |
| all-knowing | 99.942% | 99.977% | |

## What an owner remembers

The last 18 entries, not a decaying histogram: a traveller's histogram is a smear along its route, while the order of samples shows
whether there is one client (runs, and changes that were announced) or a crowd (jumps). One client is followed to its newest entry.
A crowd gets the place of least cost, if the gain is over one standard error. At 3.5 standard errors team writes were on time 97.87%,
at 2 98.56% and at 1 98.93% (tuning seeds, an earlier planner), with almost no more moves, since the doubling stay is what bounds them.

## Moving a player's groups together

No tie between groups is kept. The client announces its new entry to each group, and each decides alone. With no outages:

| announced to | personal strict on time | moves a minute |
| --- | --- | --- |
| none | 99.686% | 3,312 |
| the inventory | 99.943% | 4,580 |
| **all four** | **99.999%** | **9,630** |

Half of all moves are for groups that get 2% of the calls, and they are needed: without them those calls take over half of the 0.1% allowed.

## Moving ahead of a traveller

`variants/ahead.sed` places a group between its player's cell and the one 6 km further on. It gains nothing: 99.998% against 99.999% in town,
with 9,903 moves a minute against 9,630; at Lanternfield size both are on time for 100.000%, with 59,255 moves against 55,960. The announcement already comes before the call, and a trip
is only one or two moves long, so by the time that a heading shows, the trip is nearly over. Not built.

## Dither

A move that is not urgent waits 40 s, and then until the calls have lost 50 ms. While players only flip, follow makes 176 moves a minute and greedy
162,438. Over the whole scenario it is 40,042 against 146,900, far from a twentieth: half the players leave for good with four groups each,
which is 40,000 a minute by itself, and their inventories alone are more than a twentieth of greedy's. Real, with 4,000 players for 60 s: 8,070 moves,
of which leavers need 8,000, against 13,231; on time 97.076% against 93.448%. Counting greedy as chasing announcements too would have met the ratio by spoiling the baseline.
Placing a group for both of two sites was tried, and changed no count.

## Lanternfield size

92,425 moves a minute, against the 20,000 planned for. 20,485 are for calls that would be late; 28,175 sidestep outages, and the rest lower the mean.
Takeovers dwarf them at 2.4 million a minute. Taking over only inside a call needs a thirteenth as many in town, but personal strict
calls fall to 99.041%. Handing groups back after an outage gains little (99.830%) and doubles the changes of owner.

## What the model missed

On the first real cluster half the misses were "wrong place": 1,570 of 40,417 calls, with 9,077 moves in 40 s. Logging each plan showed three causes, none in the choice of place.

1. While groups were being created the machine was saturated, and the least of eight pings rose by 10 ms and more. An estimate now rises only when samples agree.
2. A slow first call was retried at another seat, which saw no leader and took the newborn over. Thousands of groups were owned by their regional.
3. A move refused for want of budget was forgotten until the next call. Such moves now queue.

After these, and with other speed work, it was 21 calls and 1,202 moves. The first guess, that nodes reported pressure and births avoided them, was wrong.
