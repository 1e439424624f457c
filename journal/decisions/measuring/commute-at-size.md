# A commute at three sizes, simulated

The question was whether anything that a node does grows with the cluster. `go test ./internal/tools/sim/placement -run NONE -bench Commute -timeout 20m` plays the game's own world and traffic,
thinned to 40 players and 25 calls a second for each cell, with one personal group each. Work takes CPU time. There is no outage, and each column is 10 s of one seed.

| | 35 nodes | 413 | 1,240 |
| --- | --- | --- | --- |
| messages a call | 6.1 | 5.5 | 5.8 |
| frames a call | 5.7 | 5.5 | 5.6 |
| moves a player-minute | 0.11 | 0.06 | 0.08 |
| on time, % | 100 | 99.94 | 99.84 |
| the median edge is busy, % | 2.6 | 1.8 | 1.7 |
| the median regional, and the busiest | 2.1, 2.2 | 4.4, 5.3 | 4.3, 7.1 |
| the busiest edge | 8.8 | 29 | 82 |
| its runs a second | 183 | | 2,746 |
| its µs a run | 481 | | 298 |

Messages and moves don't grow. A regional's load doubles, and it has three times the edges.

**The busiest edge's load is nine times the district's, where the goal was 1.25.** It runs fifteen times as many calls, each more cheaply, so the cause is the game: a larger one has hotter crowds,
and thinning makes a crowd larger beside its cell. The platform does not spread such a crowd over several edges.
