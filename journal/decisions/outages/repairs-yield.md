# Repairs that yield to calls

## The problem

Among 400 edges a regional lost its power for 45 s. Nothing changed for 35 s. Then 247,000 repairs began, and the share on time fell by 8 points ([the run](../measuring/rungs.md)).

We first took that for a small cost to every edge. But an edge gives all its groups the same regional, so the loss falls on some thirty owners, 7.5% of the edges. Each mended 800 groups a second, at 48 messages a group: ten times its calls' work.
`Throttled` did nothing, since it acts from 20 ms of slack, and a call is late at 18. And a pass was not the only way in. Any call or approach had its group repaired at once, and apps remind their entry of every group each minute.

## Options

| option | verdict |
| --- | --- |
| Wait longer than 35 s | Only moves the storm |
| A fixed rate for each node | A hot edge has ten times the groups, so either it takes hours, or the rate is too high for the rest |
| Halve the rate at each late call, and let it grow again | Not built. It finds the limit by making calls late, a burst at a time |
| Replace a voter with no joint config | A change to consensus, which would save two rounds of five |
| **Two paces, by the length of the backlog, for the groups that can bear another loss** | Built |

A group may wait if it has five voters, lacks one, and has its owner. A pass lists those, and the owner works through the list: in a minute while its own calls are on time, and in ten while one has been late in the last 4 s.
They go lazily, unless over 64 changes are under way. Calls no longer start them. With no calls for 4 s all go at full speed, as before.

These never wait:

| group | why |
| --- | --- |
| has three voters, or lacks two | the next outage would stop it |
| has lost its owner | its feed and its messages wait for the repair |
| is the platform's own | few, and much depends on them |
| has a voter on a retired disk, in a cluster of up to 128 nodes | a local cluster is promised full strength in 40 s |
| has a voter on a draining node | an operator waits, and chose the moment |

A long repair made two more costs matter. Every voter's node searched its disk again each second until the owners had finished; it now waits 1 ms for each group that it found, up to two minutes. And the loop read each found voter a second time; it now takes the search's copy.

## What it gains

`go test ./internal/tools/sim/overload -run NONE -bench RegionalLost`: six edges at 500 calls/s each, of which three have 6,000 groups on the regional that is cut off. Each column is 5 s, in simulated time.

| | before the repair | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| at full speed: on time, % | 100 | 73.9 | 94.7 | 100 | 100 |
| an owner is busy, % | 27 | 79 | 43 | 28 | 28 |
| **yielding:** on time, % | 100 | 99.88 | 99.90 | 99.89 | 99.92 |
| an owner is busy, % | 27 | 42 | 49 | 50 | 45 |

Full strength took 8 s, and now 19.

On real processes, `experiments/crowd/play ... district 96` on 14 quiet cores has 12 edges and 200,000 groups, and one edge always out. A regional was paused from second 5, so repairs began at 40. One run each, with other changes between the builds:

| on time, %, in each 8 s | before the repair | from second 40 | voters changed |
| --- | --- | --- | --- |
| `0715a4c5` | 99.5, 99.8, 99.2, 99.8, 100 | **91.6**, 99.5, 98.7, 98.9, 100, 99.9, 99.7 | 39,000 |
| yielding | 99.8, 99.7, 99.8, 98.8, 100 | 99.2, 99.1, 98.5, 99.3, 100, 99.8, 98.6 | 28,000 |

So the repairs cost 1.3 points over those 56 s, and now 0.4. A third of these edges had the regional, where a metro's share is a thirteenth. It has not been played on many machines.

## The price

Until its turn, a group survives the loss of any one more node, but not of a domain that has two of its voters. That window was about a minute, and may now be eleven.
