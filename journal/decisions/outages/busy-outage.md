# A busy cell's outage, and which voters bear it

## The trace

Nine edges at the district's spacing and three regionals, as real processes on four shared cores with their data in memory. The busiest cell, at 750 to 1,200 calls a second, goes out three times for 5 s
(`experiments/busy-outage`). Late calls of that cell on seed 11, by when they were made:

| | calls | eager elections, slow verdicts | bids, and all below |
| --- | --- | --- | --- |
| the first 50 ms | 145 | 118 | 93 |
| to 150 ms | 248 | 163 | 2 |
| to 1 s | 1,873 | 124 | 11 |
| the other 4 s | 9,021 | 17 | 40 |
| 3 s after the return | 6,090 | 222 | 51 |

Before, the standby's verdict came after 66 to 125 ms, its notice took 7 to the phone, and the call about 23. Groups whose election hadn't come up yet took 40 ms, for a second.
[Now](quick-verdicts.md) the verdict takes 21 to 28 ms on a quiet host. A strict call is then 12 of radio, 2 for the hop and 8 for the commit, and a group's first takes 1 more.

| seed | on time in the outage: before | after | with nothing out: before | after |
| --- | --- | --- | --- | --- |
| 11 | 96.3% | 98.7% | 99.83% | 99.94% |
| 12 | 92.9% | 98.6% | 99.91% | 99.98% |
| 13 | 94.7% | 94.2%; a later build 96.2% | 99.43% | 99.37%; 99.73% |
| 14 | 93.1% | the later build 97.4% | 99.62% | 99.96% |

So the goal of 98.5% was met in two runs of five. Other work shared the host, and the two worst runs were late with nothing out too. Seed 14's cell was the busiest.
At Lanternfield's spacing with syncs of 2 ms, the later build gave 95.6% at 2,000 calls a second and 81.8% at 3,000, where it was only 97.6% on time with nothing out.
One run of the district on 35 machines, whose hosts took up to a fifth of their time, gave 83%, against 89% in a calmer run before these changes. **So no gain has been shown on real machines.** There one starved edge, slow but not out, made its neighbours late.

The trace also showed a fifth of first calls at 38 to 46 ms: one late promise had the next 100 ms of bids ask the regional. And with slow disks a bid's two syncs in a row made two thirds of first calls late. Both were mended in the bid.

## One standby, or several

We had guessed that the standby drowns. Here it didn't: after the first 150 ms its own players' strict calls took at most 1 ms longer at the median. Calls were late for the length of their path.
So we didn't spread a cell over several standbys, which would need each group's successor to know its player's choice. A cell of 1,700 calls a second and more is untested.

Real clients were spread by accident: each got the twin nearest to *itself*, while the successor and the causal sites are at the twin nearest to the *edge*. They now all get that one.
In the model a standby drawn from the domain costs cells that are out 99.32% against 99.50%, without counting cold sites.

## The voters

A bid goes from the successor to one voter, on to the other, and back. The planner priced it as one round trip. Figures are the model's (`experiments/placement-model/outages`), with one edge in 32 out.
"Domains" gives half of that downtime to whole domains; "dense" is Lanternfield's spacing with syncs of 2 ms.

| on time, % | district | with domains | dense | with domains |
| --- | --- | --- | --- | --- |
| a bid priced as a round trip | 99.930 | 99.537 | 99.977 | 99.593 |
| **priced as a triangle** | **99.952** | 99.387 | **99.980** | 99.518 |
| and each domain taken to be out 1% of the time | 99.932 | 99.578 | 99.904 | 99.878 |
| that, with no domain used twice and the standby in another | 99.404 | 99.393 | 99.937 | 99.920 |
| that price, with five edges and no regional | 99.949 | 99.833 | 99.978 | 99.946 |

The triangle puts the two other voters in one domain. It cuts the late calls of cells that are out by two fifths in the district, and **makes whole domains worse**. We took it because single outages are what the game must bear.

**The goal of 99.8% with domains is missed.** With two of four edges in the owner's domain, its loss leaves a quorum only with the regional. Every set of four edges that avoids this is worse for single outages.
Only five edges reach both goals. We left them out because every copy would then be on one metro's small boxes. The way there is a regional that keeps a copy and doesn't vote, which the core doesn't have.
