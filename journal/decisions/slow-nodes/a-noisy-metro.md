# What a metro on noisy hosts spends

## The problem

`commute` on 400 edges and 75 virtual machines was 89.4% on time, while hosts took 2 to 44% of their time ([the run](../measuring/rungs.md)).
A call made 4.0 frames and 1.04 calls between nodes, where the district's made 2.6 and 0.57. Voters changed 1.29 million times for `outage`, and there were 1.07 million takeovers.

## A model that does the same

`BenchmarkMetro` plays one of that city's metros, of 134 edges, with the replay's own teams, neighbourhoods and commuters. Five neighbours lose the same share of their time.
At first its edges kept 146 copies, where real ones had about 300. With 2 ms more between edges they kept 321. We fitted that figure and didn't measure it, so the agreement proves little. The model has no pacing and no outages, and no personal group travels.

For each call, on noisy hosts, in 4 s of one seed. A frame counts for its first urgent message, or else is shared among the kinds that it carries. Both columns are without the rule that the next section removes.

| cause | messages: before | after | frames: before | after |
| --- | --- | --- | --- | --- |
| quorums, with spares and hedges | 3.96 | 4.02 | 2.66 | 2.73 |
| forwarded calls, and answers | 0.32 | 0.32 | 0.27 | 0.28 |
| short cuts | 0.22 | 0.23 | 0.18 | 0.19 |
| renewals of copies | 0.71 | 0.30 | 0.16 | 0.10 |
| approaches | 0.07 | 0.08 | 0.03 | 0.03 |
| answers to those two | 0.75 | 0.36 | 0.16 | 0.11 |
| updates of copies | 0.32 | 0.24 | 0.10 | 0.07 |
| seats at leisure, with renewals' quorums | 1.93 | 1.60 | 0.07 | 0.07 |
| beats, probes, warnings and appraisals | 0.23 | 0.23 | 0.32 | 0.33 |
| **all, with the rest** | 8.70 | 7.53 | 4.07 | 4.02 |

Copies fell from 347 an edge to 177, and calls on time rose from 87.2 to 90.0%. So most calls between nodes are renewals, and most frames are quorums'.

## What we removed

**Leaving shunned voters.** [That rule](a-slow-box.md) was made for a few slow edges among sound ones. In the metro 285 of 400 edges diverted at some time, and one that sent all its clients away did so for 27 s at the median.

| one real run each | with | without |
| --- | --- | --- |
| on time | 89.4% | 89.9% |
| changes of voters for `outage` | 1,294,000 | 48,000 |
| copied | 16.8 GB | 7.6 GB |
| frames a call | 3.96 | 3.78 |
| packets between machines, a call | 3.77 | 3.52 |

The second run also had forced moves and a regional's power cut. The price is in `BenchmarkSlowBoxes`: beside two slow neighbours 99.2% are on time where 99.6 were, and beside five 94.0% for 96.9.
The rule is `experiments/slow-peers/leave-shunned.patch`.

**A limit for each lane.** A node may keep 128 [copies for their distance alone](../bounded-and-causal/bounded-copies.md). Since it had lanes, each of them kept as many. One real edge took 13,000 calls in five minutes, held 663 copies, and got 137,000 answers.
The test of that limit played one seed, which happened not to show it. Lanes now count together.

**Copies of groups that are near enough.** Far now begins at 9.5 ms, and not 7.5. A team spans 8 km, so a slightly slower network made hundreds of owners far at once. A read from there is on time by the short cut.

Each by itself, with only the teams' calls played, which are 22% of all. Counts are for each of those:

| hosts | | copies | messages | frames | reads late |
| --- | --- | --- | --- | --- | --- |
| calm | 512 for distance | 321 | 14.5 | 6.16 | 0.16% |
| | 128 | 211 | 11.8 | 6.02 | 0.05% |
| calm, syncs of 2 ms | from 7.5 ms | 210 | 12.3 | 6.66 | 0.07% |
| | from 9.5 | 144 | 10.5 | 6.42 | 0.08% |
| calm, wide spacing, no 2 ms added | from 7.5 ms | 140 | 8.2 | 4.10 | 0.02% |
| | from 9.5 | 105 | 7.0 | 3.97 | 0.01% |
| noisy | from 7.5 ms | 212 | 13.8 | 7.02 | 2.7% |
| | from 9.5 | 153 | 12.1 | 6.88 | 3.0% |

In the last pair 19.7% of writes were late, for 21.3.

**On real machines the shared limit gained far less than the model said.** A third run had it, and not the rule, nor yet 9.5 ms. It was on other hosts:

| | first run | second | third |
| --- | --- | --- | --- |
| on time | 89.4% | 89.9% | 90.7% |
| calls between nodes, a call | 1.04 | 1.05 | 0.98 |
| frames a call: in all, and in minute 5 | 3.96, 4.39 | 3.78, 4.34 | 3.73, 3.97 |
| nodes' CPU a call, µs | 671 | 657 | 620 |
| copies at 27 edges: mean, and most | 292, 699 | 321, 984 | 284, 759 |

So we were wrong to put most of the real copies down to distance, as the model's added 2 ms does. Over half are sites, or are read often; the metric doesn't tell them apart.

**A line in the log.** A busy neighbourhood's request records make it a large group, so 40,000 copies were logged. That now takes 4 MiB.

## What we kept

**Spares and hedges.** We expected them to be waste where all peers are a little slow. On 36 noisy edges each cut cost about a third of a point for a tenth of a frame:

| spare | a late peer is gone round for | on time, % | frames |
| --- | --- | --- | --- |
| **yes** | **50 ms** | 95.2 | 3.49 |
| yes | 1 ms | 95.0 | 3.43 |
| only one that isn't slow itself | 50 ms | 94.7 | 3.33 |
| no | 50 ms | 94.6 | 3.32 |
| no | 10 ms | 93.7 | 3.05 |
| no | 1 ms | 92.9 | 2.87 |

The simulator charges a node for its messages, but its host takes no more for them. Only real machines can say whether that turns the table round.

**Updates between renewals.** Feeding a bounded copy only when it renews saved 0.06 frames a call. But its reads would be about twice as old, though within their bound.

**Approaches that bring no copy.** With their answers they are about 0.07 frames. They keep an entry's route fresh, and [the last try](../bounded-and-causal/bounded-copies.md#the-farthest-first-and-back) at fewer came with five times the cold routes.

**The gauge of stalls.** It counts only waits of over 5 ms, and real hosts steal in shorter pieces, so it read under 1% on nearly every edge that diverted. The kernel's count of stolen time would show them.
We left it out, since it would make more edges divert, and we have no sign that this helps a metro.

**Diverting.** It made about two thirds of the takeovers at the 27 real edges that we sampled. An edge diverted once 10% of its answers were late, and five times its refuge's share. It now takes the sum of those two.
Four seeds of 14 s on 36 noisy edges, with the gauge of stalls as blind as the real one:

| an edge diverts from | on time, % | takeovers in a run |
| --- | --- | --- |
| the greater of the two | 94.89 | 849 |
| **their sum** | 94.90 | 517 |
| 25% at least | 94.88 | 242 |
| never | 94.83 | 180 |

So among noisy hosts it gains nothing that these runs can show. We chose the sum because it leaves the bar as it was for one slow edge among sound ones.

## What is left

Real frames still rise, from 3.4 to 4.0 in five minutes. We suspect commuters, who get ever farther from their teams, but the model plays only one moment.
Real edges took the short cut for 7% of their calls, at four messages or more each, as the district did while its hosts were busy. In its quiet minutes that was 2%. [Fewer gained little](work-with-no-fault.md#frames-among-noisy-hosts).
