# When a group moves

Moving at every change of cell is too much, and a rarely called group cannot learn from its own calls that its player has left.
Figures are from `experiments/placement-model/results.txt`, or from `results-fixed-waits.txt` where they say "first planner".
"Real" figures are single runs on one far metro of 35 processes on an 8-core machine.

| far town, `commute` | on time | personal strict | moves a minute |
| --- | --- | --- | --- |
| static | 99.782% | 99.592% | 0 |
| greedy | 99.877% | 99.826% | 61,842 |
| follow | 99.907% | 99.835% | 5,054 |

The model doesn't count handing groups back after an outage, which in a real minute was about half of all moves.

## A price in place of fixed waits

The first planner moved a group at once if calls would take over 16 ms, and otherwise after 40 s and 50 ms lost. It treated a group
that is called five times a second like one that is never called. That is our best explanation of why it lost to `static` on the bus and tram traces, though with a new
conversion of the timetable it won (98.50% against 97.54%), so we never saw the loss again. When a trace is played in a minute,
a vehicle crosses a cell in under 40 s, so its groups trailed behind, just inside 16 ms. On the real tram run 44% of inventory writes were
owned in another domain, at a mean of 15.7 ms, and 3.9% of those were late.

Now a move has a price, and the calls that the group can expect must save it. In the model, with 1.5 ms of noise, no outages and tuning seeds,
the bus went from 98.75% to 99.58% and the tram from 98.59% to 99.61%. The real runs are among [the first release's figures](../measuring/first-figures.md). With the short cut
`static` is hard to beat on such short lines, and on the bus it is still ahead, by 13 calls of 59,000.

| tried | what happened |
| --- | --- |
| Prices of 20 for a handoff and 20 for each seat | 28,200 moves a minute, 7,698 of them for idle groups that were on time. An idle group now expects calls only if they would be late |
| 62 samples for a crowd, not 18 | Team writes 96.16% against 96.40%. We had guessed that teams were misplaced for want of samples. It was a rule that ignored small gains, however busy the team |
| A longer assumed overhead, with no cost for forwarding | Real: a third of calls were owned next door, where they were late twice as often. The planner had bought safety in outages with a hop that it took to be free |
| A cost of 10 for forwarding | Lanternfield's cells are small: 246,890 moves a minute, with the same 99.925% on time as today's 139,885 |
| Ignoring the [short cut](../consensus/far-bounded-writes.md) | 99.798% against 99.750% with 1.5 ms of noise, for 19,827 moves against 5,157. The model charges nothing for a move, and on a shared machine moves are the noise |
| Following calls that enter at a standby | Groups went there and back with each outage. Such calls now draw nothing |

Lanternfield size is still far from the 20,000 moves a minute that were planned for: about 26,000 sidestep outages, 6,000 are for calls that would be late, and the
rest keep busy groups at their callers' cells. The first planner made 92,425. Moves are now [half the price](cheaper-moves.md), and 44% of them copy nothing.

## A traveller doesn't come back

Late in a long `commute`, calls of 30 to 32 ms came in runs, each as long as one outage. They were travellers' groups left 10 km behind: on time at 24 ms, and late at the heir.
The planner had priced that risk rightly, but expected only the calls of the 40 s for which a newcomer to a cell may stay. Its next cell is no nearer to the old owner, though.
It now expects five minutes' calls. Three metros side by side, `--players 11000 --rate 1650 --duration 300s`, data in memory; late calls of 503,000, and moves:

| a lone caller's calls are expected for | seed 11 | seed 12 |
| --- | --- | --- |
| 40 s, or as long again as it has stayed | 573; 6,164 moves | 1,051; 7,010 |
| 120 s | 513; 7,216 | |
| **300 s** | | **675; 10,729** |
| 300 s, and idle groups move from 14 ms, not 15.5 | 447; 9,669 | 778; 11,001 |

The CPU a call was the same within 1%. The last row was our first choice, until seed 12 showed more calls late at an heir; we didn't find out why.
In four overloaded metros on one disk, "wrong place" and "owner out" fell from 821 calls to 388, for 2% more CPU. Expecting more of idle groups, or a longer overhead, gained a tenth of that and moved more.
The model's figures elsewhere on this page predate the change.

## What an owner remembers

The last 18 entries, not a decaying histogram: a traveller's histogram is a smear along its route, while the order of samples shows
whether there is one client (runs, and changes that were announced) or a crowd (jumps). One client is followed to its newest entry.
A crowd gets the place of least cost, if the gain is over one standard error. At 3.5 standard errors team writes were on time 97.87%,
at 2 98.56% and at 1 98.93% (tuning seeds, an earlier planner), with almost no more moves, since the doubling stay is what bounds them.

## Dither

This entry used to argue that a twentieth of `greedy`'s moves was out of reach, since half the players leave for good with four groups each.
The count was right, and the premise wrong: the goal is to follow leavers *within a few calls*, and most of their groups get no more than a few.
A client that has gone back and forth is no longer believed on its word. Its busy groups still move when it announces itself; the others wait for five calls.

| five minutes | moves | on time | personal strict |
| --- | --- | --- | --- |
| model, greedy | 146,865 a minute | 98.865% | 98.788% |
| model, follow, believing everyone | 42,723 | 99.320% | 99.217% |
| **model, follow** | **6,822** | **98.899%** | **98.120%** |
| real, greedy (6,000 players, seed 104) | 66,592 | 90.776% | 88.63% |
| **real, follow** | **2,424** | **99.279%** | **98.64%** |

It is a trade. In the model personal calls are later than under `greedy`, and the share over all calls is no worse only because `greedy` drags teams about.
In the real run `greedy`'s moves also overloaded the machine; an earlier pair had 53,329 moves and 97.95% against 2,276 and 98.72%.
The thresholds were tuned to this scenario, on other seeds. A shorter run gives `greedy` fewer flips to chase, and so a worse ratio.

## Moving a player's groups together

No tie between groups is kept. The client announces its new entry to each group, and each decides alone. First planner, with no outages:

| announced to | personal strict on time | moves a minute |
| --- | --- | --- |
| none | 99.686% | 3,312 |
| the inventory | 99.943% | 4,580 |
| **all four** | **99.999%** | **9,630** |

## Moving ahead of a traveller

`variants/ahead.sed` places a group between its player's cell and the one 6 km further on. It gains nothing: 99.904% against 99.907%,
with 5,326 moves a minute against 5,054. The announcement already comes before the call, and a trip
is only one or two moves long, so by the time that a heading shows, the trip is nearly over. Not built.

## Takeovers

They dwarf moves: 2.3 million a minute at Lanternfield size. With the first planner, taking over only inside a call needed a thirteenth as many in town,
but personal strict calls fell from 99.807% to 99.041%.

## What the model missed

On the first real cluster half the misses were "wrong place": 1,570 of 40,417 calls, with 9,077 moves in 40 s. Logging each plan showed three causes, none in the choice of place.

1. While groups were being created the machine was saturated, and the least of eight pings rose by 10 ms and more. An estimate now rises only when samples agree.
2. A slow first call was retried at another seat, which saw no leader and took the newborn over. Thousands of groups were owned by their regional.
3. A move refused for want of budget was forgotten until the next call. Such moves now queue.

After these, and with other speed work, it was 21 calls and 1,202 moves. The first guess, that nodes reported pressure and births avoided them, was wrong.

## Following no longer beats staying, in town

With one sync a write and [the short cut](../consensus/far-bounded-writes.md), a call to a far owner usually fits. In the far town on one machine (seed 101, real
processes, one run each) `static` was 99.66% on time and `follow` 99.65%. Following did what it is for: 1,116 calls were in the wrong place, against 2,873. But that is 0.04% of
all calls, and outages (4,514 and 5,724) and the machine's queues (7,639 and 5,456) are each larger. Its 28,000 extra moves may add to the queues; two runs can't tell.

So a fifth of `static`'s late calls is out of reach of any placement here: four fifths of them have other causes. The next gain is in the first second of an outage.
