# A standby's first second

## The problem

With one of six edges always out, a crowd of 20,000 should be 99.5% on time in `flaky` and 99% in `park`. **Both goals are missed.** Over half of `flaky`'s late calls come in the bursts that begin with a change of outage.

We listed every call beside each node's counts for every 50 ms, and sampled the long turns with `perf` (`experiments/standby/trial.patch`). That adds work, and the runs end with the clock, so **they check no answers.**
They are single runs of seed 11 on a virtual AMD EPYC of 32 cores, with under 0.35% stolen unless a figure says otherwise. Each table had a machine of its own.

## Where the calls were lost

| `flaky`, 30 s, at 871ef00d: 2.7% late | calls |
| --- | --- |
| bursts that begin with one of the five changes | 8,741 |
| of those, the one in which a hot edge stands in for another, as a third hot one returns | 5,303 |
| other bursts in which some edge collects garbage | 2,664 |
| other bursts, many beside the retirement of a store's layer | 3,148 |
| outside any burst | 1,961 |

In that change the standby's calls go from 5,500 a second to 11,000, which take it 2.9 of its four cores when all is calm. So it has one core for all that follows, and a backlog of 100 ms takes half a second to drain.

| in its first 200 ms | |
| --- | --- |
| notices to 6,092 sockets | 72 ms on three cores |
| chores, in which it searches at second hand and, being the standby, has little to find | 62 ms |
| snapshots and catch-ups that it sends, some to its own new sites | 3.3 MB |
| 590 takeovers | bids were 4 to 5% of its CPU |

Its lanes' turns then took up to 21 ms. **We had expected the takeovers to be the cost, and they are not.**

## A median write

It takes 12.3 ms in the nodes, where 6 is the floor. These are means at a hot edge on threads, in ms.

| | `flaky` | `park` |
| --- | --- | --- |
| from the kernel to the hub | 0.3 | 0.6 to 0.8 |
| waiting for a lane's turn, which a write did four times | 0.45 | 0.8 to 1.1 |
| waiting for the crew to write to a socket | 0.12 | 0.2 |
| a sync; from one to the next | 2.2; 2.3 | 2.3; 2.5 |

Syncs follow each other without a gap, so a voter waits out half of one, and a quorum waits for the slower of two voters. The rest is the lanes' turns themselves.

## What we changed

**A voter's answer leaves from the hub.** It is made when the update is taken, but used to wait for the sync and then for another turn of its lane. The lane now hands it over at once, with the mark that it waits for.
All nodes switched this every half second, in five runs of `flaky` and two of `park`. The mean commit fell in all seven, by 0.14 to 0.27 ms, and late calls in six: in `flaky` from 0.9 to 0.3%, leaving out each outage's first second.
CPU a call was 2 to 7% lower in `flaky`, and 0 to 3% higher in `park`.
At first such an answer was traced when it was made. The simulator knows what a frame holds by the trace, so its cuts let answers through, and only `TestLargeWritesThatHaveYetToCommitHaveALimit` noticed.

Three more changes spare the standby.

- **Notices:** past the first 512 sockets, one core tells the rest. The last of 6,000 hears after 100 to 130 ms, and not 72.
- **Threads** come with the verdict, if the edge that is out had a pulse.
- **A search** that finds nothing counts against its pace. The standby's chores fell from 62 ms to 16 and 22.

| | late in the five changes' bursts | in the worst | late in a change's first 0.1 s; to 0.3 s, % |
| --- | --- | --- | --- |
| as before, or with the pour paced | 8,671; 8,294 | 5,496; 4,932 | 36, 34; 14, 18 |
| notices on one core, and threads at any close verdict | 6,091 | 3,974 | 28; 13 |
| those, with four lanes and the pour paced | 6,762 | 4,279 | 33; 13 |
| *another machine, and a game of 20 s:* notices and the search | 6,331 | 2,609 | 36; 9 |
| those, threads, and paced sites | 4,541 | 2,883 | 25; 8 |

**So they were not timed one by one, and the last two rows have no baseline of their own:** its host stole half of the time during that run. With all of them, seed 13 with outages of up to 5 s was still 2.9% late, also with no baseline.

**A brief outage is searched for only briefly.** On noisy hosts most verdicts last for milliseconds, and each was searched for at every other verdict of the next 10 s: 0.7% of a metro's CPU. That is now 1 s and twice its length.
In `BenchmarkDistrict` the replicas walked fell from 1.89 to 0.66 million with `noisy-outages`, from 2.70 to 2.06 million `in-a-row`, and from 15,556 to 1,732 with `starved`. The shares on time moved by 0.02 points at most.

## Diverting for a queue stays

[One trial](../overload/park-by-cause.md) had been five points better without it. That did not repeat.

| on time, % | with it | without |
| --- | --- | --- |
| `park`, 55 s at full load after arrivals of 55 s; one run each | 79.7 | 75.7 |
| simulated `far-18-dense-2ms`, six seeds: a cell beyond its edge's capacity | 98.96 | 98.19 |
| hot cells going out | 92.75 | 93.33 |

It never acted in `flaky`, nor in the simulator's starved and noisy cases, whose diversions are for stalls.

## What lost

| tried | result |
| --- | --- |
| Six lanes on four cores | `flaky` had 1.3% late against 2.1, for 16% more CPU. A park with it and the other changes had 14.4% against 10.0, with 0.9% stolen, and its busiest edge on 3.3 cores. Four lanes gained nothing |
| Opening a standby's new sites one by one (`paced-sites.patch`) | It moved their snapshots out of the first 300 ms. But its own runs met stolen time, and it leaves a site missing for up to 2 s. **Worth another try** in the district, whose standbys are slowest when their sites have lapsed |
| Slices of 0.3 ms on threads | Commits took 0.1 to 0.5 ms less. With them on throughout, a park refused 7% of its calls, against 2 |
| The hub writes all frames, or up to eight answers, itself | More calls were late, in both parks |
| Pacing the pour of a layer into Pebble | 2.1% late, as without |
| No huge pages | 2.8% against 2.7 |
| Threads from 55% of a core | 3.3% against 2.9 |

## What stands in the way

- **`flaky`:** its first tenth of a second after each change still costs 0.5 to 0.8 points, which is the whole allowance. About half of that is [the floor](cheap-outages.md#the-floor), by arithmetic.
- **`park`:** in the best run, with hub answers half of the time, 10.0% of the calls at full load were late, and 7.8 of those points came within a second of a change. Its hot edges take 2.3 to 2.8 cores when calm, with no item over a few percent.
  The edge that is back then has turns of 20 to 40 ms and a third of its syncs, while every commit needs it. We did not mend that.
- Two fifths of the park's calls that need a quorum are forwarded, and are late two to three times as often.
- Calls are three to five times as often late while an edge collects garbage.

## The simulator's price of an answer

Once answers were traced as the hub posts them, the simulator also charged their whole cost to the hub, though a lane encodes them. Three overload cases, of callers in a closed loop, then had calls refused.
It charges the lane again, as it had. So those cases pass, but **they show that a dearer hub lets a closed loop pass for overload,** and we have not found why.
