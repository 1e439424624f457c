# A whole domain goes out

## The problem

`commute --outages domains --outage-max 6s` on `far-12-dense-2ms`, with 40,000 players and 6,000 calls/s, was 92.7% on time in 40 s. A domain is a quarter of that city. Some calls took seconds, and seven got no answer.
Edges that are cut off together hear each other, so none called itself isolated. Each client had to find out for itself, by a call that waited a second.

## An edge that has lost all other domains says so

No domain has a majority of a group's voters, so such an edge can commit nothing. When it hears nothing from outside, it asks its two watchers and its regionals. If all are down it tells its clients that it is cut off, and they go to their third entry.
It doesn't count as isolated, since its twins are still in reach, and causal sites there go on as before.

| one run each, the same seed | on time | p99, ms | p99.9 | unanswered |
| --- | --- | --- | --- | --- |
| before | 92.7% | 848 | 2,064 | 7 |
| after | 93.8% | 294 | 1,203 | 0 |

From the second second of the partition the p99 is about 52 ms. The rest of that tail is a domain that was *paused*. Nobody whom its clients are connected to can tell them, so each hedges twice.

## The goal is missed

We wanted domains within 0.1 points of single edges. While a domain is cut off, a fifth of the city's calls are still late:

| late calls a second | why | what would mend it |
| --- | --- | --- |
| about 500, in its cells | Two of a group's four edges are out, so its first call waits for the regional. Most groups get no second call | Five edges, which [leaves no copy on a regional](../outages/busy-outage.md#the-voters); or seven voters, with half as many messages again |
| about 800, elsewhere | Mostly the same, we think, for neighbours whose other two voters share that domain | Voters in three domains, which lengthens every bid |

A paused domain also needs every phone to hold a third connection, or its first call is late whatever the voters are. That is half as many sockets again on each edge. We didn't build it.

We tried a flat price for two voters that share a domain other than the owner's (`experiments/placement-model/pairs.patch`). On `far-32-dense` in the model:

| price of each such voter | single edges | with domains |
| --- | --- | --- |
| **none** | 99.983% | 99.500% |
| 2 | 99.983% | 99.629% |
| 20 | 99.980% | 99.630% |

That looks free. But in `BenchmarkDistrict/outages/far-18-dense-2ms` the calls of a cell that is out took 0.2 ms longer on average, and 411 were late in place of 385. Those have the least time to spare in the game, so we left it out.
