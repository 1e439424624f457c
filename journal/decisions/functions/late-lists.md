# Why Go's calls were later than TypeScript's

## The problem
`commute` on a studio's backend was 97.4% on time in Go and 99.5% in TypeScript, at the same CPU a call. Half of Go's late calls had queued.

## The cause
I suspected the guest's collector, its growing memory, and new instances. A profile showed none of them. It was [where the calls ran](long-calls.md).

A call was weighed by its fuel. A list of 200 items takes 6 million in TypeScript, so it always went to a worker. In Go the host does its JSON and it takes 2 million, so it ran within the turn.
With an edge's cold caches both take 1.5 ms or more, three times what the benchmark says. So Go's lists could hold a third of the loop, with other calls and votes queued behind them. One that passed the turn's 2 ms was given up, and ran again.

To test that, I changed one line so that every such call went to a worker. `replay commute --size lanternfield --players 6000 --rate 6000 --duration 25s --seed 8311` on `far-12`, one run each on one idle 32-core machine:

| `0ae75c0` | on time, % | late by queueing | CPU a call, µs |
| --- | --- | --- | --- |
| Go | 98.12 | 1,313 | 991 |
| Go, with all but light calls on workers | 99.32 | 153 | 1,106 |
| TypeScript | 98.79 | 371 | 1,290 |

## What changed
1. **A call's price in the turn's ration goes by the square of its time**, as the wait that it causes does. Calls of 0.2 ms may have half of the loop, and calls of 1 ms a tenth. Past the ration they step aside, to another core.
2. **A worker reads a copy of a small group.** Its snapshot of the disk read past the store's cache, and never filled it.
3. **A call that is more than light, and took over 0.6 ms, goes straight to a worker next time.**

With the first two, on another such machine, two runs each:

| | on time, % | late by queueing | CPU a call, µs | stolen, % |
| --- | --- | --- | --- | --- |
| the samples | 99.85, 99.59 | 37, 54 | 474, 439 | 0, 0 |
| Go | 98.96, 99.05 | 608, 442 | 1,368, 1,223 | 1.3, 0.1 |
| TypeScript | 99.56, 98.90 | 104, 639 | 1,209, 1,402 | 0, 1.1 |

Go still queued more than it had with everything on workers. A call that steps aside has a turn's 2 ms too, so I added the third change, which sends those lists where the one-line test sent them. **That game has not been run with it.**
A smaller one has, once each: `far-6-dense` with 1,000 players and calls a second for 15 s, all on four cores of a busy machine.

| | on time, % | late by queueing | CPU a call, µs |
| --- | --- | --- | --- |
| Go, `0ae75c0` | 95.85 | 380 | 1,588 |
| Go, all three changes, with other changes too | 98.47 | 140 | 1,582 |
| the samples, likewise | 99.25 | 48 | 1,125 |

## What is left
Both goals are missed: the samples are some tenths of a point ahead, and the CPU is 2.5 to 3 times theirs.
The backend does more than the samples. Its `around` decodes every position in a tile, for 2 ms a call, where the sample lists a page of them; that alone is a third of the nodes' CPU. Its list is 35 KB.
The samples' p99 is 27.4 ms of the 30 allowed, so a call that computes for 2 ms is late far more often even if it never waits. [A quicker engine](own-compiler.md) took a third off those two calls.

## Every core for long calls
Workers had all cores but one, since Go polls the network only from an idle processor. Now they have all, and while they do the process takes one more processor than it has cores, so the kernel lets the loop in.
Under a CPU quota they still leave one, since passing it stops the whole process.

`tagalong bench go/long ts/long`, with the load and three other nodes on the same four cores of a busy machine, used 3.3, 3.4, 3.4 and 3.2 cores, where it had used 3.0 to 3.1.
Old and new by turns, on a busier one, used 2.8 and 2.6 against 3.1 and 3.2. Ordinary calls beside them were 100, 99.96, 100 and 96.8% in time; other programs took those cores during the last.

## One hot group
A group of 0.2 ms writes took 2,315 to 2,337 a second in three runs of `beside-medium`, against 2,000 in an earlier run, and 2,950 when it could have the whole loop and its neighbours were 15% in time.
Old and new by turns, on a much busier machine, were level in four pairs, at 1,170 to 1,570. So the larger share gained nothing that I can show.

With the change, three seeds on a quiet machine gave Go 99.44, 99.57 and 99.62% at `8df51d8`, against 97.31, 98.64 and 98.79% at `0ae75c0`. Its CPU a call rose by 9 to 17%, which we have not traced. TypeScript's stayed as it was.

## A quicker list came back into the turn
With [a cheaper allocator](bump-allocator.md) a Go list took about 0.6 ms, and two in five ran within the turn again. Variants took turns of 0.2 s within one `commute` on `far-12-dense-2ms` at 6,000 calls/s.
These are the shares of writes that took 30 to 60 ms. Later ones came mostly in one stall of the whole machine.

| Go | % | TypeScript | % |
| --- | --- | --- | --- |
| a limit of 0.6 ms | 1.70 | a limit of 0.6 ms | 0.92 |
| lists in the turn while the ration lasts | 0.93 | lists read a snapshot, so the turn copies nothing | 0.83 |
| **lists on workers** | 0.60 | **methods of over 0.25 ms on workers**, which adds the nearest 50 | 0.65 |

So the limit is now 0.3 ms. Its price in CPU wasn't measured by itself. TypeScript's other reads took 0.5 ms longer at the median.

With it, one run of Go was 99.14% on time at 817 µs a call, on a machine that was 79% busy. The samples had 99.38% at 540 µs when it was 54% busy, and the earlier Go 99.08% at 786 µs when it was 36% busy. So whole runs don't yet show a gain.
