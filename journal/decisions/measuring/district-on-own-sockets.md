# The district for ten minutes, on its players' own sockets

## The problem

The manual's ten-minute figure, 99.64%, was of 13aea227, with 6,400 own sockets. Later code had had only runs of a minute. We wanted three new seeds of it beside the fifth release, 4ac7e012, and the smaller scenarios and `tagalong bench` again.
**We got one seed of the district, and nothing of the rest.**

## What failed

The smaller cases came first, in three pairs of runs, of 4ac7e012 and c5b49928, with seeds 84301 to 84303. A run was `flaky` with `--own-sockets all`; then `day`, `dither`, `hotspot`, `overload` and the sparse `far-32` on separate cores; then three cases of `tagalong bench`.
We guessed three minutes for that and allowed 220 s, without a trial. All six runs met the limit, and the script printed only at its end. So there is no figure and no verdict of a check, and we don't know which case took the time.
**Whether those scenarios got worse is not known.** Print each case as it ends, and time one run before setting a limit.

## The district

| for the time that was left | verdict |
| --- | --- |
| Three pairs of a minute | The sounder comparison, but [we have such pairs](district-unpaced.md#beside-the-fifth-release), and the goal is about ten minutes |
| **One pair, with ten minutes for the new build** | Chosen. It can show a miss of the goal, but can't prove a gain |

```sh
experiments/crowd/play NODES GENERATOR district 600 --seed 84401 --own-sockets all
```

Both builds had the generator of 74ec358f, on one virtual AMD EPYC of 32 cores whose memory was [warmed](../overload/park-by-cause.md#what-it-was-not), with data in memory. The old build went first.
`all` gave 38,416 of the 106,000 players their own sockets, in eight processes. Both runs had 0.05% stolen, refused no call and passed their checks.

| the first minute | 4ac7e012 | 74ec358f |
| --- | --- | --- |
| on time, % | 99.715 | 99.905 |
| calls | 995,054 | 989,933 |
| late: queueing | 1,451 | 398 |
| own cell out; owner out | 757; 216 | 374; 67 |
| cold route; far quorum; wrong place | 166; 61; 16 | 53; 14; 1 |
| the generator's lag | 166 | 36 |
| median call without the radio, ms | 8.95 | 7.55 |
| the nodes' CPU a call, µs | 664 | **719** |

The counts of calls differ, so the two minutes are alike but not the same. The next table's columns are of different lengths.

| the whole run | 4ac7e012, 61 s | 74ec358f, 600 s |
| --- | --- | --- |
| on time, % | 99.718 | 99.830 |
| without the radio, median and p99 in ms: strict write | 10.3, 15.1 | 9.0, 14.9 |
| bounded write | 12.1, 17.0 | 10.7, 16.3 |
| causal write | 13.4, 17.9 | 9.2, 14.6 |
| on time in a cell that is out; in its first second, % | 96.9; 87.6 | 98.1; 88.5 |
| CPU a call, µs: the nodes; the generator | 666; 415 | **746**; 428 |
| moves a minute | 5,475 | **6,725** |
| takeovers; changes of voters | 10,959; 3,098 | 85,897; 6,423 |
| copied, MB | 33 | 338 |
| the largest edge's peak, MiB | 1,004 | **1,209** |
| the machine was busy, % | 46 | 52 |

| minute of 74ec358f | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on time, % | 99.905 | 99.940 | 99.917 | 99.729 | 99.766 | 99.820 | 99.894 | 99.843 | 99.628 | 99.861 |
| the nodes' CPU a call, µs | 719 | 703 | 713 | 737 | 746 | 778 | 750 | 776 | 766 | 773 |

No minute had over 0.1% stolen. Of 9,914,319 calls 16,831 were late: queueing 8,598, own cell out 5,544, owner out 1,145, the generator 744, far quorum 542, cold route 251, wrong place 7.

## What it shows

**The goal is missed:** 99.83% and not 99.9%, with one minute under 99.7%. The first three minutes met it and no later one did, so a short run flatters this build. We did not trace why the later minutes are worse and dearer.

In the first minute a third as many calls were late as with the fifth release, for 8% more CPU. That is one pair, though it points the same way as the earlier ones.
[The run at 13aea227](fourth-release.md#the-district-for-ten-minutes) took 544 µs a call, but had a sixth as many own sockets, another seed and another machine.
