# One spare, well chosen

**Problem.** A calm district takes 3.1 frames a call, and 400 edges on shared hosts took 4.1. We first suspected lazy messages to many far peers, but a calm metro of 67 edges took 3.2 in the simulator.
On noisy hosts the same commute took 4.6, and a personal call was sent to **3.7 of its four followers at once**.

A call asked [spares](slow-peers.md) until it had two followers that weren't slow. One late answer in some hundreds makes a peer slow, and to an owner that stalls all peers seem so. So the rule for one bad neighbour became "ask everybody".

**Result.** A call now asks one spare, and the second only if two of the three are late with one answer in twenty. That saves 9 to 15% of the frames on noisy hosts, and 2 to 4% of the CPU.

## Options

`experiments/slow-peers/ways.patch` has the switches for the first four rows. The simulator played 24 edges at 300 calls/s for 8 s, with syncs of 2 ms. Each cell is the mean of three seeds: late calls in percent, and frames a call.
Differences under 0.05 points are noise. It charges nothing for a packet, so it understates what fewer frames gain.

| | each host by itself, up to 25% stolen | and whole domains' links, up to 10% | five neighbours alike, up to 40% |
| --- | --- | --- | --- |
| spares until two are not slow | 0.59, 4.81 | 0.95, 5.28 | 3.37, 5.14 |
| one spare, the nearest | 0.61, 4.13 | 1.02, 4.35 | |
| one, away from the quorum's farthest and not slow itself | 0.59, 4.12 | 0.98, 4.38 | 3.62, 4.40 |
| that, and none for reads, which hedge after 2 ms | 0.62, 4.07 | 0.99, 4.32 | |
| that one, and a second if two are late with 10% | | 0.97, 4.38 | 3.47, 4.59 |
| **with 5%** | | 0.98, 4.51 | 3.38, 4.70 |

The nearest spare is usually the twin of the voter that it backs up, and stalls with it. With no spare at all, twelve edges went from 0.83 to 1.15% late.

## On real processes

The first and third rows took turns of a second in `steady`, on 32 edges at 16,000 calls/s, for 80 s. They had 24 cores of a virtual EPYC, 53 to 68% busy, with under 0.3% stolen.
`tagalong fault stall` stopped each five neighbours for a share of their time. Each row is one run, and errors are those of the mean of its turns.

| the worst edges' stalls | late, %: all spares | one spare | CPU a call, µs: all spares | one spare |
| --- | --- | --- | --- | --- |
| 6% | 0.55 ± 0.04 | 0.54 ± 0.03 | 610 | 588 |
| | 1.18 ± 0.09 | 1.00 ± 0.08 | 642 | 617 |
| 20% | 3.80 ± 0.17 | 3.72 ± 0.17 | 736 | 709 |
| | 3.02 ± 0.14 | 3.09 ± 0.12 | 642 | 613 |
| 40% | 8.40 ± 0.28 | **9.01** ± 0.28 | 782 | 754 |
| | 6.35 ± 0.23 | **6.59** ± 0.13 | 724 | 696 |

We had hoped that the saved CPU would make up for the lost spare on the worst hosts too. It didn't, which is why the second spare stays for those.

The rule as chosen was played once in that way, at the worst level: 15 edges at 5,000 calls/s for 150 s, on 14 cores with 4% stolen. It took 841 µs a call for 862. It had 3.83 ± 0.47% late for 3.67 ± 0.39, and in the median turn 2.8 for 3.1, which is too rough to tell them apart.
