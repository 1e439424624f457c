# A regional that can't keep up

## The problem

Among 400 edges on starved hosts, 13 regionals of three cores each were full from the game's first second, and left each other unanswered for 10 to 36 s. The root was out of reach with all of them up, and some final reads failed.

A regional is sent one lazy update for each write of its edges: 8,000 a second there. In a district that cost it 75 µs each, so it should have needed under one core. No profile of that run was kept, and we don't know the rest.
But nothing slowed the senders. An update that goes unanswered for 0.4 s is repeated up to six times, and each call that is late is sent to the regional at once. So one that falls behind is sent more.

## Options

| option | verdict |
| --- | --- |
| The regional drops lazy updates, or takes the platform's messages first | Not built. It must still read and decrypt them all, and the owners repeat what it drops |
| A window of unanswered updates for each node | Not built. Lazy answers take 0.3 s anyway, so the queue would stand at about a second, for the root too |
| **Owners leave alone a voter whose frames report 50 ms of strain** | Built |

Such a voter is still sent what a quorum lacks, a group's birth, a change of voters, and anything for which a caller has waited 0.5 s. A successor and the platform's own groups are exempt.
Each group that it has missed is noted. An owner catches up 160 of those a second, or 40 while the strain lasts: its cause may be a slow disk, and the regional must not then fall behind for good.

## What it gains

`go test ./internal/tools/sim/overload -run NONE -bench SwampedRegionals/80`: twelve edges, whose regionals have about three quarters of the time that their updates need. One seed, in simulated time; calls stay on time in all three.

| | deploys take, s | a regional is busy, % |
| --- | --- | --- |
| regionals with time to spare | 0.5 to 0.8 | 65 |
| before | 7.9, 4.8, 4.6 | all |
| deferring, by the mean strain of the last second | 4.0, 3.3, 3.2 | 85 to all |
| **and a regional reports its present wait, if that is longer** | 1.2, 0.7, 1.1 | 86 to 95 |

With half of the time needed, deploys take 1.7 to 3.9 s. We could not swamp real regionals on one machine: stopped for 87% of their time, they still kept up with 1,200 updates a second each.

## The price

A swamped regional's replicas lag, by minutes if it lasts. Every write is still on a majority. But a group that loses that majority is recovered from an older state.

## What it was not

The size of the store. Regionals of 500,000 voters each, with data in memory, spent 35 µs on an update and 135 µs on a birth.
