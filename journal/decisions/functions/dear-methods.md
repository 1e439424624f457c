# A dear method beside cheap ones

## The problem
One read that scanned a neighbourhood of 3,400 players took a city to 90% on time, and four late calls in five were of other methods.
[Workers were already shared](long-calls.md) by function and player. Replies' timings, profiles and the code showed these ways round that.

| how a dear call held up others | what changed |
| --- | --- |
| Each member of a crowd had a share, so its backlog held all of its function's memory, and a write or another group's read waited behind it | Those who ask one method of one group share a flow. A player's second call goes to a flow of its own |
| A cheap call waited until a dear one had run 2 ms more than it, and then for the end of a quantum | A call that is forecast as dear is 4 ms ahead from the start, and loses its worker at its next checkpoint |
| Guests could have every core | They leave a quarter of the cores while over 50 calls a second run within turns |
| Guests and the collector could have all of Go's processors, and then nobody polls the network | While half the workers are busy, each has a processor beyond the node's own |
| The wait after giving way to other threads counted as the call's quantum. On a busy core it gave way again 20 µs later, and a list of 1.5 ms took 7 | The quantum starts when it is back. Only a dear call, or one of a backlog, asks again sooner |
| A cheap call took the instance that a dear one had left, and reset all its pages | They keep separate spares |
| The generator decoded answers of 130 KB on the goroutine that sends everyone's calls | The recorder checks them |

## Measured
**The goal of 99.5% for the others is not shown.** Seven nodes and the generator shared four cores of a busy machine, where a hot edge alone wants four. Variants took shuffled turns of 1.8 s in one running `far-4-dense-2ms`.
These are the medians of the other methods' share on time, over 4 to 11 turns. Single turns differed by up to 65 points, so compare only within a column, and take a few points for nothing.

| | Go's unbounded read, three times as often, 900 calls/s: the cores are full | one hot group, 700 calls/s, on two workers |
| --- | --- | --- |
| none of these | 54.6 | 87.1 |
| processors | 57.0 | 92.4 |
| a core left | 52.6 | |
| forecasts and crowds | 42.6 | 92.4 |
| separate spares | | 94.6 |
| all but the core | | 88.7 |
| all of them | 72.8 | 98.2 |

So only the whole gained clearly. With that in place:

| after giving way | the unbounded game, 900 calls/s | its lists' run, p90 in ms | beside a function of 0.9 ms, 1,400 a second |
| --- | --- | --- | --- |
| every call asks again at once | 94.9 | 9.9 | 99.2 |
| none does | 96.0 | 6.4 | 99.4 |
| **greedy ones do** | 98.6 | 5.3 | 99.6 |

Greedy ones were afterwards given at least 125 µs, and the forecast was made coarser.

With the final code, Go's unbounded game at 900 calls/s had the others 91.5, 89.4 and 86.6% on time, against 85.3, 79.1 and 90.9% with the old sandbox.
The builds took turns on one city's data, for 22 s straight after a restart, with no outages. Calls on cold routes are left out, as in the tables.

One pair of whole runs went the other way. TypeScript's unbounded `commute`, at 600 calls/s on `far-6-dense-2ms`, had the others 94.4% on time with the old sandbox, and 92.1% with the new.
The machine was 61% busy for the first and 75% for the second, whose nodes took 15% more CPU. About half of the misses were in a cell that was out.
With no dear method, and side by side, old and new were alike: 99.62 and 99.59% on time, at 1,409 and 1,424 µs a call, in TypeScript's `steady` at 450 calls/s.

Quiet players beside the noisy player were 99.9% on time at 450 calls/s. Its limit of calls refuses nearly all of its own, and I could not reproduce the 77.8% of a large machine.

A worker's reset now skips the kernel's page map unless the call took a fault, as a turn's does. That map had been 1.8% of the nodes' CPU in Go's game, and was 0.3% in a later profile, of the unbounded one.

## What failed
- **`SCHED_IDLE` for dear calls.** The others' median fell by 0.2 ms, and their p99 rose from 33 to 68 ms. I take it that a starved thread holds up its process's collector. Longer slices under `SCHED_BATCH` gained nothing, nor did a quantum of 0.1 ms.
- **Short calls that never give way.** Beside the function of 0.9 ms, the others fell from 99.8% to 97.7%.
- **A length for each group, in steps of 0.25 ms.** It ranked calls that were alike. Seeding then failed as overloaded, and I blamed that, wrongly: it still failed.
  A busy edge refused most of the load, perhaps for having one worker fewer, and one call was refused for 30 s. The generator now goes on trying while other calls get through.
- **A crowd's calls in one plain line.** One player with 60 in flight took its neighbours from 0.07 s to 1.4 s.
- **Shares with no aging**, an older fault. A flow is born anew for each cheap call, before any that has run, so 24 closed loops kept a write of 7 ms waiting for 5 s. It now takes under 0.2 s.

## What is left
The excess of a dear method is refused only once calls have waited half a second, as [closed loops require](../overload/refusing-calls.md). Nodes that share a machine don't leave each other cores.

On twelve cores of a shared machine, one run each:
- `far-12-dense-2ms` at 6,000 calls/s had the others 98.97% on time beside Go's unbounded read. The samples had 99.38% with no dear method. Nearly half of the misses of both were in a cell that was out.
- `overload --capacity 6000` on `far-6-dense-2ms` had the quiet players at 100, 98.8 and 99.3% beside a noisy group, function and player, and at 99.4 to 99.8% in between. That city can take five times as much. The turn's limit was still 0.6 ms.

Neither figure was repeated by a later run of each on twelve cores:
- Beside the unbounded read, over 40 s, the others were 62% on time. The nodes and the generator took 10.7 of the cores, and four misses in five were from queueing.
- In an `overload` of 90 s, the quiet players were at 96.6, 92.3 and 99.9%, and at 99.8% or more in between. That city now took only three times the stated capacity.

All nodes shared those cores, so these runs can't tell a node's own sharing from the machine's.
