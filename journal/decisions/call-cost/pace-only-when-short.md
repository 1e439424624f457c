# Pace only while CPU is short

**Problem.** Every edge with over 1,000 events a second [let them gather](paced-turns.md) for 2 ms. That saves a tenth to a sixth of its CPU, and spends 1.5 to 2.6 ms of a write's 18.
An edge of the district uses a third of one of its four cores, so the saving bought nothing, and any stall then made calls late.

## What it costs, by how full the machine is

`steady` on `far-9-dense-2ms`, with 9,000 players at 3,150 calls/s and data in memory. The two ways took turns of 0.5 s in one run of 40 s for each row, on a virtual Xeon with 4 to 6% stolen.
The generator had three other cores. Medians leave out the radio. Each cell is paced → unpaced.

| the nodes' cores; how busy | late, % | over 27 ms, % | strict write, ms | bounded write | causal write |
| --- | --- | --- | --- | --- | --- |
| 11; 29% | 0.029 → 0.022 | 0.84 → 0.04 | 9.8 → 8.3 | 11.8 → 9.8 | 13.1 → 10.5 |
| 4; 53% | 0.082 → 0.020 | 1.49 → 0.16 | 10.0 → 8.6 | 12.1 → 10.0 | 13.1 → 10.6 |
| 3; 66% | 0.56 → 0.068 | 3.7 → 0.6 | 10.4 → 8.9 | 12.4 → 10.6 | 13.6 → 11.2 |
| 2; 81% (30 s) | 2.7 → 1.2 | 9.2 → 3.9 | 11.0 → 9.7 | 13.4 → 11.6 | 14.3 → 12.3 |

We had guessed that pacing would pay from about three quarters busy. It made more calls late at every load that we could play. So it is kept only for a machine that is all but full, or a quota that is about to stop the process.

The district, for 45 s on a virtual EPYC of 32 cores with under 0.2% stolen, one build, in the order run:

| seed | | on time, % | CPU a call, µs | machine busy, % | strict write, ms | bounded write | causal write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 78101 | paced (15 s; the machine's first run) | 91.1 | 814 | 53 | 11.1 | 13.7 | 14.0 |
| 78101 | unpaced | 95.6 | 819 | 52 | 9.5 | 11.2 | 11.5 |
| 78102 | paced | 99.790 | 536 | 38 | 10.0 | 12.0 | 13.1 |
| 78102 | unpaced | 99.926 | 645 | 44 | 8.9 | 10.3 | 11.0 |
| 78103 | paced | 99.887 | 532 | 39 | 10.0 | 11.8 | 13.1 |
| 78103 | unpaced | **99.317** | 683 | 44 | 9.0 | 10.3 | 11.0 |

Three runs met seconds in which the same work took much more CPU, which we put down to the host's other guests. The two or three busiest edges then queued, paced or not.
The last run lost two thirds of its late calls in three of its last five seconds. These runs can't show whether pacing would have softened that.

## What counts as short

| measure | verdict |
| --- | --- |
| The loop's own share of a core | No. It is blind to the 34 other nodes of a machine. And a full loop gathers events by itself: at 20,000 calls/s on six edges, 3.9% were late paced, and 1.6% unpaced |
| How late the loop's turns begin | No. A host's stalls, and an idle core's waking, look the same as a shortage, and calls need their slack most then. A paced loop also wakes less often, so the measure would depend on its own result |
| The threads' wait for a core, or the kernel's pressure | No. The first is a file for each thread, and has the same faults. The second is of the whole machine, and not of the node's cores |
| **The idle time of the cores that the node may use, and what is left of its quota** | Chosen. The crew goes by it already. It shows other processes and stolen time, and all nodes of a machine read the same |

A node is short from two seconds over 90%, until two under 70%. Pacing saves about a sixth, which leaves 75%, and to stop at 70% brings 84%. So neither change can bring about the other.
A node with under 100 turns a second reads nothing.

Peers on different machines may now differ. An unpaced owner then hedges 2 ms sooner than a paced voter deserves, which sends work past a machine that is short. We left that.
