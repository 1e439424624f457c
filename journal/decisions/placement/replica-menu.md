# Which replica set, and how to price lateness

A strict call has 18 ms for a hop to the owner and one quorum round, while 2% of edges are out. In the far city a regional
is 20 ms away, so any commit that needs it is late.

"Model" figures are from `experiments/placement-model/results-fixed-waits.txt` (`commute`, town size), but in the last four sections from `results.txt`. "Real" figures are single runs
of `replay commute --size town --duration 40s --players 8000 --rate 1000`, seed 1, on one far metro of 35 node processes
on an 8-core VM. Seed 1 was tuned on.

## The sets, in the model

| set | far: personal strict on time | far: mean, ms | near: personal strict on time | near: mean, ms |
| --- | --- | --- | --- | --- |
| three regionals | 0% | 23.22 | 99.965% | 13.22 |
| edge, regional, regional | 0% | 12.69 | 99.926% | 7.40 |
| edge, edge, regional | 97.946% | 5.91 | 99.425% | 5.46 |
| free choice, no domain used twice | 99.688% | 6.35 | | |
| **free choice, two of five may share a domain** | **99.807%** | **5.66** | **99.958%** | **4.84** |
| all-knowing | 99.977% | 5.60 | | |

The guess was that edge, edge, regional would win in the near city. It is the worst there: when the owner's cell is out, the
call pays the hop to the standby, the hop to the successor and a commit through the regional. So the planner has no rule per
city. It prices each set over the outages of each seat and of the caller's cell, and given the choice takes five seats in both.

## Two seats in one domain

The design said never. But the nearest edge of another domain is about 6 ms away and one of the same domain 2 ms, and
that one is also where clients turn when their cell is out. With a twin the commit waits for the nearest other domain
rather than the second nearest, and the successor is the standby itself.

| | model, all calls | model with 1 ms of noise | real, all calls | real, personal strict | real, strict write p50 without radio |
| --- | --- | --- | --- | --- | --- |
| no domain twice | 99.773% | 99.368% | 99.101% | 98.647% | 9.7 ms |
| twins | 99.822% | 99.662% | 99.891% | 99.952% | 7.8 ms |

The real runs were on one VM, five minutes apart, and other speed work landed between them. A longer run of the final
planner on a fresh seed (12, 90 s, the other VM) gave 99.471% and 99.332%, so the 99.891% is a good run, not the level.

The price: such a group no longer survives any two domains. The rule is now that no domain holds a majority and no node two
seats, so it survives any one domain and any two nodes, which is more than any set of three does.

## The standby

The clients first kept their standby in another domain. That was the largest cause of misses: personal strict calls are on time
98.319% with it and 99.807% with the standby in the entry's own domain. (Before twins, a planner that was told of the other
standby reached 99.401%, against 99.697%.) The third entry
now covers the loss of a domain.

## How sharp the deadline is

The planner adds 1,000 ms times exp((delay - 18) / tail) to a call's cost. With tail = 0.8 ms the model was happiest, and most
groups were born a hop from their player, on an edge with better partners. The real cluster disagreed, since its calls spread more:

| real, no twins | on time | strict read p50 without radio | moves |
| --- | --- | --- | --- |
| tail 0.8 ms | 98.342% | 10.7 ms | 1,202 |
| **tail 2 ms** | **99.101%** | **8.9 ms** | **344** |
| tail 2 ms, moving at once beyond 14 ms rather than 16 | 99.082% | 8.8 ms | 1,722 |

## Two edges out at once

With four edges, two are out for about 0.1 to 0.2% of the time, and the commit then needs the regional. That alone spends the misses allowed,
and no choice of five seats avoids it. So a group whose calls are late because seats are down replaces them at its next call:
99.745% becomes 99.807% in the model, and the worst 10 s go from 97.55% to 98.99%. The real runs have one edge out at a time, so they cannot show
this; without it one gave 99.391% on the other VM, which is within the spread between runs.

## Not waiting for that call

An owner now reviews its busy groups as soon as two of their seats are down: 99.901% becomes 99.907%. We had hoped for the 0.046 points that reviewing every group called
in the last minute gave the first planner. But half of such outages take the owner, whose heir doesn't know which groups are busy, and a quiet group's move costs more than the
call that it might save. Two seats out is still 0.029% of calls, a third of the model's misses.

## Five edges and no regional

| far town | on time | personal strict | worst 10 s |
| --- | --- | --- | --- |
| **four edges and a regional** | **99.907%** | **99.835%** | **99.37%** |
| five edges (`variants/edges-only.sed`) | 99.940% | 99.907% | 99.72% |

It would end those misses. It is not taken: three of five edges are out two and a half times as often as three of four, and no copy would outlast a fault
common to a metro's edges. Nor would it save work, since a fifth edge takes the same lazy updates.

We later ran it in the real far town (120 s, seed 11, one run each). Late calls put down to a far quorum fell from 357 to 158, but the whole went only from 99.53 to 99.56%,
and personal strict calls from 99.28 to 99.33%. That reaches no goal, so the regional stays.

## Three seats

They halve a write's updates. For strict groups they cost too much: 99.205% in the far city, and 99.596% against 99.964% in the near one.
For causal groups, whose sites answer, we built it and took it back. In a real run with two of 32 edges out, 22 of 138,000 calls went unanswered
for 5 s, because a standby could not open a site at a group that had lost both its edges. A rarely called group can't be told from a busy one at birth,
and growing the busy ones would be a change of seats for each.

## The heir

Once the planner knew of the short cut, it often chose an heir in another domain, which on paper was as quick for the standby's calls as the twin.
Real calls from a cell that was out were then late 8 to 12% of the time. An heir's first call has no short cut, and in an outage most groups get no second.
Pricing heirs without it gave 3.4%. The first call has had the short cut [since](../measuring/town-accounting.md), so we tried the true price again.
In the simulated far town each edge bore a group and went out, and its standby made the first call (`experiments/takeover/heirs.patch`, three seeds):

| an heir is priced | heirs in another domain, of 96 | that call: mean, ms | p90 |
| --- | --- | --- | --- |
| **without the short cut** | 0, 0, 0 | 8.86, 8.86, 8.80 | 9.87, 9.90, 9.85 |
| with it | 3, 3, 7 | 8.89, 8.85, 9.21 | 10.19, 10.09, 10.16 |

Calls with no outage differed by 0.1 ms at most. So the true price gains nothing even where nothing queues, and the other stays.
A first call is now a bid, which has [its own price](../outages/busy-outage.md#the-voters).
