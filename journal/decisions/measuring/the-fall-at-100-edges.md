# The fall, in one metro of 100 edges

## The question

At [the full size](time-of-the-full-size.md) the share on time fell for ten minutes, and frames a call rose by a third. A district doesn't show that, even when it is strained.
Does one metro of 100 edges show it, on machines that are as full? Which messages and moves rise, and do our changes end that?
One machine holds 32 edges at this load, and has no network between them. A metro of 100 is the smallest in which commuters leave their voters behind, and it takes a twelfth of the full size's machines.

At Lanternfield's density such a metro is only 15 km across, and showed little of it. So the second question is whether the fall comes from distance: the same edges, spread over the 30 km of a real metro.

## The runs

`commute` with 333,000 players and 50,000 calls/s, on 18 virtual machines of 8 cores and three regionals of 6, laid out as the full size is. `experiments/many-machines/play` played each machine.
The first two shared their machines, and each other run had new ones. Every check of histories was clean. In the fourth we killed a generator, to try the merge.

| build | across; minutes | stolen, % | on time, % | by minute | answered, % | CPU a call, µs | frames a call | packets between machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 871ef00d | 15 km; 8 | 9 | 92.0 | 89.7 to 94.5, with no trend | 99.863 | 829 | 3.35, rising to 3.74 | 2.72 |
| that, with [no calls held back on idle cores](../../bugs/strain/idle-edge-refuses-calls.md) | 15 km; 4 | 11 | 88.2 | 85.0 to 91.4 | 99.999 | 810 | 3.42 to 3.62 | |
| 871ef00d | 30 km; 8 | 7 | 94.5 | 89.9 to 96.3, rising | 99.974 | 782 | 3.21 to 3.50 | |
| dca7c42a, with [fewer acknowledgements](../call-cost/bare-acknowledgements.md) half of the time | 15 km; 4 | 8 | 92.6 | 87.3 to 95.8, rising | 99.977 | 809 | 3.34 to 3.56 | 2.36 |
| 71035995 | 15 km; 8 | 10 | 90.6 | 86.2 to 95.6 | 99.977 | 797 | 3.41 to 3.80 | 2.29 |

The share on time, in percent, by what the host stole from the player's machine in each five seconds:

| stolen | under 2% | 2 to 5 | 5 to 10 | 10 to 20 | 20 to 35 | more |
| --- | --- | --- | --- | --- | --- | --- |
| the first run | 97.6 | 97.9 | 96.9 | 93.0 | 74.9 | 47.5 |
| the last, on the same seed | 98.1 | 97.2 | 96.6 | 94.8 | 83.0 | 32.9 |

## The answer

**Neither metro falls,** so we have no small city that shows the fall. Frames rise by a tenth and then level off. Moves for "late" stay under 35 a second, where the full size had 290 for each 100 edges.
We had guessed that distance was the cause, and the wide metro was the best of all. The median machine here was 46% busy, and 55% at the full size, so the fall may need fuller machines. We didn't try that.

**Our changes didn't move the share on time.** They took away most refusals, a sixth of the packets and 4% of the CPU. In each run two to four starved machines had over half of the late calls, and their generators starved with them.

The runs did show things that one machine had not:

- An edge that refused calls beside idle cores.
- A third of the packets between machines were bare acknowledgements.
- The generator's final reads of travellers' neighbourhoods entered far away, and made 450 new sites a second.

## Variants in one run

`experiments/many-machines/trial.patch` switches a variant in all nodes every 4 s, and `variants` compares the slots. A switch that did nothing differed by 0.25 points over all machines, and by 4.6 on the starved ones.
With lanes kept off threads, 11.5% of calls were late against 11.8%, for 3% less CPU. So threads are not what makes a starved machine late.
