# No pacing

**Problem.** [Pacing](pace-only-when-short.md) had lost at every load that was played, and was kept for two cases that weren't: cores that are all but full, and a quota.
It still had its terms in thirteen packages: the doorbell, gaps that were skipped, frames that waited for a sync, and allowances in the hedge, the pulse, the short cut and the planner.

## The two cases

`steady`, with 9,000 players and data in memory, on a shared virtual Xeon. The two ways took turns of 0.5 or 1 s in one city. Each cell is unpaced → paced.

| | CPU a call, µs | late, % | median strict write, ms |
| --- | --- | --- | --- |
| twelve nodes on two cores, at 4,200 calls/s: 83% busy or stolen | 388 → 370 | 1.6 → 3.8 | 9.7 → 11.2 |
| the same at 5,400 calls/s: 94% | 326 → 322 | 8.6 → 12.7 | 10.9 → 12.5 |
| six edges at 3,000 calls/s, each with a quota of 125% of its usual use | 492 → 440 | 1.7 → 7.3 | 7.8 → 8.8 |
| 110% | 481 → 436 | 4.2 → 7.8 | 7.9 → 8.8 |
| 100% | 461 → 406 | **10.0 → 5.5** | 8.1 → 8.7 |

The first two rows have 42 turns of each way, and 5.5% stolen. The others have only nine, and a quota's stalls come in bursts, so their shares are rough.

On full cores pacing saves next to nothing, since events gather by themselves while a node waits for its core. We had expected that to be where it wins.
It does win under a quota that equals the load, where a node runs at once or not at all. But one call in twenty is then late either way, and what that node needs is a larger quota.

## The choice

Pacing is deleted, with all that protected calls from it: about 450 lines. Commit 0715a4c5 has it.

A node of the fifth release still paces. While a cluster is upgraded from it, the new nodes don't ring the old ones, so an election there may wait 2 ms longer at each.
