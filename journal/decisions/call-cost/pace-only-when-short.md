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

## What counts as short

| measure | verdict |
| --- | --- |
| The loop's own share of a core | No. It is blind to the 34 other nodes of a machine. And a full loop gathers events by itself: at 20,000 calls/s on six edges, 3.9% were late paced, and 1.6% unpaced |
| How late the loop's turns begin | No. A host's stalls, and an idle core's waking, look the same as a shortage, and calls need their slack most then. A paced loop also wakes less often, so the measure would depend on its own result |
| The threads' wait for a core, or the kernel's pressure | No. The first is a file for each thread, and has the same faults. The second is of the whole machine, and not of the node's cores |
| **The idle time of the cores that the node may use, and what is left of its quota** | Chosen. The crew goes by it already. It shows other processes and stolen time, and all nodes of a machine read the same |

A node is short from a second over 80%, until one under 60%. Pacing saves a sixth at most, which leaves 67%, and to stop at 60% brings 72%. So neither change can bring about the other.
A node with under 100 turns a second reads nothing.

Peers on different machines may now differ. An unpaced owner then hedges 2 ms sooner than a paced voter deserves, which sends work past a machine that is short. We left that.
