# What is late on a cold day

## The problem

`replay day` had only been run warm. Cold, on `far-36` with three metros, it was 99.0% on time with either client. The report laid 85 misses of our client's, and 133 of
plain HTTP's, to a group in the wrong place. We printed every call, and read those groups' stories. None of the causes was the first call itself.

## Causes and fixes

Each has a test in `internal/tools/sim/placement/following_test.go`, whose share on time is given without its fix and with it.

| what happened | fix | before | after |
| --- | --- | --- | --- |
| A team moved, its players changed, and it sat out its 45 s. One team made 45 late calls | Each call from out of reach takes 15 s off the stay, and less as the stay doubles. Reach now counts the commit too | 75% | 91% |
| An owner in another metro chose a seat that was out. The move stood for 3 s | A change ends once a new node is found down, and is planned again at once | 67% | 100% |
| A server's first call was a read, so the player's other groups were never sent for | They are once the first has followed, and is called | 0% | 100% |
| A visitor's second call came within the 100 ms between two plans, and moved nothing | It is reviewed at the next tick | 0% | 100% |
| A visitor's first call was so slow that its client hedged it. That looked like wavering, so the group waited for five calls | A far call from the next cell, within 300 ms of the last, isn't counted | 0% | 100% |
| The home edge was known to be out, and first calls asked the directory, which named it again | They go to its standby | 15% | 60% |
| The player's word went there too, and was lost | So does it | 65% | 85% |

## Results

`up --city far-36`, then `replay day --players 4000 --rate 700 --duration 80s`, with data in memory, on a shared machine. Each figure is one run of 36,000 calls.
The faults were found on seed 6, whose later runs have the first three fixes. Seed 9's have them all.

| on time (time stolen by the host) | our client | plain HTTP | `static` |
| --- | --- | --- | --- |
| seed 6, before | 99.01% (1.1%) | 99.03% | |
| seed 6, after | 99.67% (0.5%) | 99.06% (0.3%) | 96.18% (0.1%) |
| seed 9, after | 99.11% (4.0%), 98.73% (9.0%) | 99.30% (0.0%), 98.95% (3.1%) | 95.38% (5.8%) |

Much of seed 6's gain is a quieter host. The part that is ours shows in the misses for a wrong place: from 85 to 20, and from 133 to 100, with no more moves.
There `follow` had a twelfth of `static`'s late calls, and on seed 9 a fifth. A pair of runs in between, with 9 to 12% stolen, gave 88.8% and 92.6%. So 99.7% has not been reached.
What remains on a quiet host is a cell's own outage, births under chosen names, and visitors' first 300 ms.

`dither` for 300 s, on a map that nothing was tuned to (`city far-14 --around 53.41,-2.98,13 --mixed`; 600 players, 240 calls/s, seed 77), made 537 moves against `greedy`'s 15,158.

`commute` on `far-12` (6,000 players, 1,500 calls/s, 40 s, seed 8311) was 99.74% on time with a steady radio, and 98.86% with a p99 of 18 ms. Half of those misses were in a cell that was out.

## What we got wrong

- We took the hedged visitor for a stalled move, since its wait matched that timeout. Only a trace of the planner showed otherwise.
- We first believed any wavering client from another metro. That also believed true waverers, so the hedge itself is now left out.
- Fetching the other groups raised `dither` from 512 moves to 630, since it fetched those of waverers too. It no longer does.
- We expected `conditions --radio 15ms` to help the radio with a tail. It gave 98.33% and twice the moves, on a somewhat noisier host.

## Left

A call that meets a far move's joint config can still be late, where staying would have been on time. A first write from another metro takes 107 ms, where 70 is the floor.
