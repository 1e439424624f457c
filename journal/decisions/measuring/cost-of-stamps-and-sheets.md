# What stamps and sheets cost the district

## The problem

Since the release 4ac7e012, causal writes have a new path (stamps and sheets), the clients have changed, and the owner's call path has been straightened. Every ordinary call meets some of that.
We set two targets: `commute` and `flaky` are no later than at the release, and a call takes at most 2% more of the nodes' CPU.

## Method

The builds took turns on a virtual AMD EPYC of 32 cores that ran nothing else, with no warm-up. Each table had a fresh machine, and each run a new cluster. Each build played its own nodes, with its own generator, client and sample functions.

```sh
go build -o tagalong ./cmd/tagalong
game="--size lanternfield --players 106000 --rate 16000 --duration 60s --own-sockets all --sample 0.02 --report run.json"
experiments/district/play.sh ./tagalong ./tagalong far-32-dense-2ms commute $game --seed 57101
experiments/district/play.sh ./tagalong ./tagalong far-32-dense-2ms flaky $game --seed 57102
```

Stolen time is from `/proc/stat`, over the whole script, so it includes seeding and the check. Runs are listed in the order in which they ran.
Each has about 990,000 calls. **In every run all calls were answered, none was refused, and the check passed.**
Latencies are p50 / p99 in ms at the player, with 12 ms of radio. Their buckets are 1% wide.

## `commute`

| build | stolen, % | on time, % | CPU a call, µs | strict write | strict read | bounded write | bounded read | causal write | causal read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4ac7e012 | 1.98 | 96.475 | 723 | 23.2 / 34.9 | 20.1 / 32.2 | 25.3 / 37.0 | 13.8 / 27.7 | 26.1 / 37.8 | 13.4 / 22.2 |
| c9b22154 | 2.08 | 99.608 | 617 | 22.7 / 28.0 | 19.9 / 26.4 | 24.3 / 29.4 | 13.5 / 24.8 | 25.3 / 30.3 | 13.2 / 16.5 |
| 4ac7e012 | 0.27 | 99.619 | 626 | 22.7 / 27.7 | 19.7 / 26.1 | 24.3 / 29.1 | 13.5 / 24.8 | 25.6 / 30.3 | 13.2 / 16.5 |
| c9b22154 | 0.09 | 99.713 | 586 | 22.5 / 27.2 | 19.5 / 25.6 | 24.3 / 28.9 | 13.4 / 24.3 | 25.6 / 30.0 | 13.1 / 16.3 |
| 4ac7e012 | 0.48 | 99.455 | 674 | 22.7 / 28.0 | 19.9 / 26.6 | 24.6 / 30.3 | 13.5 / 25.1 | 25.8 / 30.9 | 13.2 / 16.8 |
| c9b22154 | 1.03 | 99.616 | 626 | 22.7 / 28.0 | 19.7 / 27.2 | 24.3 / 29.4 | 13.5 / 24.8 | 25.6 / 30.3 | 13.2 / 16.6 |

That looked like 8% less CPU, and we first took it for a gain. But the release had run first in every pair, and the counted work below is level. So we played it again with the new build first:

| build | stolen, % | on time, % | CPU a call, µs | strict write | strict read | bounded write | bounded read | causal write | causal read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 544cbc27 | 4.29 | 94.253 | 762 | 23.4 / 39.7 | 20.3 / 35.2 | 25.6 / 43.0 | 14.0 / 30.0 | 26.4 / 43.0 | 13.5 / 24.3 |
| 4ac7e012 | 0.82 | 99.336 | 654 | 22.7 / 28.3 | 19.9 / 26.6 | 24.8 / 30.6 | 13.6 / 25.1 | 25.8 / 31.6 | 13.2 / 17.2 |
| 544cbc27 | 0.71 | 99.388 | 672 | 22.9 / 28.6 | 19.9 / 26.6 | 24.6 / 30.3 | 13.6 / 25.3 | 25.8 / 31.3 | 13.2 / 17.2 |
| 4ac7e012 | 0.45 | 99.428 | 650 | 22.7 / 28.0 | 19.9 / 26.9 | 24.6 / 30.3 | 13.5 / 25.1 | 25.8 / 31.3 | 13.2 / 17.0 |
| 544cbc27 | 0.64 | 99.316 | 667 | 22.9 / 28.9 | 19.9 / 27.2 | 24.6 / 30.6 | 13.6 / 25.3 | 25.6 / 31.6 | 13.2 / 17.2 |
| 4ac7e012 | 1.70 | 99.121 | 656 | 22.9 / 29.4 | 19.9 / 27.4 | 24.8 / 31.9 | 13.6 / 25.6 | 25.6 / 32.2 | 13.2 / 17.3 |

## `flaky`

| build | stolen, % | on time, % | CPU a call, µs | strict write | strict read | bounded write | bounded read | causal write | causal read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4ac7e012 | 5.15 | 93.427 | 758 | 23.9 / 38.9 | 20.5 / 34.9 | 25.8 / 41.8 | 14.3 / 30.3 | 26.6 / 42.6 | 13.6 / 24.6 |
| 9054c9a1 | 1.39 | 99.343 | 663 | 22.7 / 28.6 | 19.9 / 26.6 | 24.6 / 30.6 | 13.6 / 25.1 | 25.8 / 31.6 | 13.2 / 17.2 |
| 4ac7e012 | 0.82 | 99.661 | 598 | 22.5 / 27.4 | 19.7 / 25.8 | 24.3 / 29.1 | 13.5 / 24.3 | 25.6 / 30.3 | 13.2 / 16.5 |
| 9054c9a1 | 0.60 | 99.656 | 588 | 22.5 / 27.2 | 19.7 / 25.6 | 24.3 / 29.1 | 13.5 / 24.6 | 25.6 / 30.3 | 13.2 / 16.5 |
| 4ac7e012 | 0.14 | 99.730 | 560 | 22.2 / 26.9 | 19.5 / 25.3 | 24.1 / 28.9 | 13.4 / 24.3 | 25.3 / 30.0 | 13.1 / 16.3 |
| 9054c9a1 | 0.04 | 99.782 | 547 | 22.2 / 26.6 | 19.5 / 25.3 | 24.1 / 28.6 | 13.4 / 24.1 | 25.3 / 29.7 | 13.1 / 16.2 |

## Counted work

`go test ./internal/tools/callcost -bench . -benchtime 20000x` counts a call's work without timing it. Messages, frames, syncs, reads and writes are the same in both builds, for every kind of call. These differ:

| for each call, 4ac7e012 → c9b22154 | allocations | heap bytes | stored bytes | wire bytes |
| --- | --- | --- | --- | --- |
| the game's mix | 29.05 → 29.17 | 7,103 → 7,149 | 1,185 → 1,201 | 941 → 952 |
| a causal write | 39.48 → 38.78 | 10,831 → 11,471 | 2,929 → 3,037 | 1,875 → 1,951 |

At 544cbc27 the mix has 29.30 allocations and 6,798 heap bytes, and its other counts are as at c9b22154, to within 0.001.

## What it shows

| medians, the release → the new build | on time, % | CPU a call, µs |
| --- | --- | --- |
| `commute`, the release first | 99.46 → 99.62 | 674 → 617 (−8.4%) |
| `commute`, the new build first | 99.34 → 99.32 | 654 → 672 (**+2.6%**) |
| `commute`, all six runs of each | 99.38 → 99.50 | 655 → 646 (−1.3%) |
| `flaky`, the release first | 99.66 → 99.66 | 598 → 588 (−1.8%) |

Calls are no later, as far as these runs can tell. CPU meets its target over all runs, but misses it in the second table of `commute`, and **these runs can't resolve 2%**: the release alone took 626 to 674 µs on one seed, without its first run.
They show no gain either. The tables have three different new builds, so we have not ruled out that a commit after c9b22154 costs something. `flaky` was played in one order only.

A machine's first run was by far the worst each time, whichever build it had, and whichever build ran second took less CPU in all nine pairs. We did not trace why. The next comparison should throw away a first run, and swap the order from pair to pair.
