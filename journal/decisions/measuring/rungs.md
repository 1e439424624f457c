# Up the rungs, on many machines

## The district on seven machines

**The question.** The district was 94.5% on time on seven machines, and one slow machine made half of the late calls. Where does it stand now, and what are its late calls?
How many of the packets between machines are travellers', who stay with the generator that they began at? On one machine CPU a call rose by a third in ten minutes,
while the host took ever more of its time. Does it rise where the nodes share neither one disk nor one host? One machine has no tunnels and no view from outside, so it can't say.

Two runs of `commute` for ten minutes, seed 41001, on `far-32-dense` with `--network 2ms`: 106,000 players and 16,000 calls/s. Six virtual machines of 8 cores held the edges and their players, and a seventh the regionals. Both passed the check.

We probed the machines and replaced seven that lost over 5% of their time. It did little good: what a host takes changes within minutes, and machines that had lost nothing in the probe later lost 40%.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **`ef2ef1d6`:** on time, % | 94.1 | 93.9 | 96.6 | 94.9 | 96.4 | 94.7 | 93.5 | 96.2 | 95.8 | 98.7 | 95.5 |
| stolen from the worst machine, % | 31 | 37 | 30 | 28 | 26 | 29 | 29 | 31 | 32 | 16 | 29 |
| nodes' CPU a call, µs | 527 | 503 | 523 | 542 | 561 | 586 | 586 | 573 | 566 | 567 | 554 |
| packets between machines, a call | 1.53 | 1.50 | 1.57 | 1.66 | 1.79 | 1.80 | 1.92 | 1.95 | 1.94 | 1.90 | 1.76 |
| **with travellers handed over:** on time, % | 92.4 | 97.3 | 97.4 | 99.4 | 99.8 | 99.6 | 94.2 | 81.5 | 80.7 | 90.7 | 93.3 |
| stolen from the worst machine, % | 36 | 33 | 38 | 18 | 6 | 13 | 21 | 40 | 40 | 36 | 18 |
| nodes' CPU a call, µs | 470 | 504 | 490 | 460 | 448 | 461 | 519 | 654 | 675 | 684 | 537 |
| packets between machines, a call | 1.44 | 1.51 | 1.51 | 1.41 | 1.46 | 1.49 | 1.66 | 1.87 | 1.97 | 1.87 | 1.62 |

- The share on time follows the stolen time. In the first run the machine that lost 29% was 75.2% on time and made 57% of the late calls; the one that lost 2% was 99.73% on time.
- With handovers, packets and CPU stayed level for six minutes, where they had risen by 18 and 11%. Then all six hosts grew busy at once, so the last four minutes say nothing of either. Slow peers are hedged, which is a quarter more frames.
- So much of the rise of CPU on one machine may have been its host's: here stolen time raised it by half.

## A metro of 400 edges

**The question.** The district is over 99% on time on its sound machines, and its misses follow the hosts. In a district a slow machine is a sixth of all edges, so it can't show what happens where a dozen are slow at once:
do verdicts, diverting and takeovers feed on each other, as they did in the last metro? Does the game go on when a regional loses its power at the peak, beside 20,000 forced moves a minute? And are the machines under half busy, so that the full size is worth playing?

Two runs of `commute` for five minutes, seed 41002, on `far-400-dense` with `--network 2ms`: 1,333,000 players and 200,000 calls/s. They shared 75 machines of 8 cores for the edges, and 13 of 4 for the regionals. Both passed the check.
Eleven edges' machines and five regionals' lost over 5% in the probe. We replaced none, after what the district had shown; under load, two thirds of the edges' lost that much.

The first run is `f5567773`. The second leaves out that build's rule that groups leave voters which have sent their clients away. It also has 20,000 forced moves a minute, and a regional without power from second 212 to 257.

| | first | second |
| --- | --- | --- |
| on time, % | 89.4 | 89.9 |
| by minute | 94.5, 91.8, 92.3, 83.2, 85.2 | 92.0, 93.3, 90.8, 89.2, 84.2 |
| on machines that lost under 5%; 5 to 15%; more | 95.3; 88.7; 79.9 | 93.9; 93.4; 71.3 |
| stolen: mean, worst machine, % | 9.2, 44 | 10.1, 48 |
| answered, % | 99.988 | 99.999 |
| frames a call, first and last minute | 3.35, 4.39 | 3.34, 4.34 |
| packets between machines, a call | 3.77 | 3.52 |
| nodes' CPU a call, µs | 671 | 657 |
| changes of voters for an outage | 1,294,000 | 48,000 |
| copied, GB | 16.8 | 7.6 |
| verdicts, for 305 outages; takeovers | 36,600; 1,067,000 | 41,200; 1,016,000 |

- **The rung is missed**, and a machine's own stolen time doesn't explain it all: sound machines have slow neighbours, and were over 40% busy from inside.
- **One cure did feed on the disease.** The rule had gained in the simulator, where a few edges are slow. Here it more than doubled the bytes copied, and gained nothing.
- **The share still falls over time**, as frames a call rise by 30%. Handing travellers over didn't end that.
- **The power cut** lost nothing, and all but 592 of the run's calls were answered. The share on time was 88 to 89% for its first 20 s, as just before. It fell to 80% once 247,000 repairs had begun, 35 s in. All groups were at full strength 45 s after the run.
- **Forced moves** took 205 ms at the median and 3.4 s at p99, and 1.3% were refused.
- **The full size needs more machines than it can have.** Seen from outside, the median machine was 61% busy in the first run's third minute, at 2,750 calls/s. Under half busy, the full size would take about 2,300 cores.

## The metro again

**The question.** Those runs showed two faults: that rule, and that each lane of a node kept as many far copies as the whole node should. With both mended, do frames a call stay level, and are the machines under half busy?
Neither fault showed in a district.

The first run again, at `31515bca`, on as many new machines. Their hosts took 10.7% on average, and 42% from the worst. It passed the check.

| | before | now |
| --- | --- | --- |
| on time, % | 89.4 | 90.7 |
| by minute | 94.5, 91.8, 92.3, 83.2, 85.2 | 89.7, 91.6, 89.8, 92.0, 90.3 |
| on machines that lost under 5%; 5 to 15%; more | 95.3; 88.7; 79.9 | 96.6; 92.3; 78.0 |
| frames a call, first and last minute | 3.35, 4.39 | 3.37, 3.97 |
| calls between nodes, for each of a player | 1.04 | 0.98 |
| nodes' CPU a call, first and last minute, µs | 606, 726 | 600, 637 |
| copied, GB | 16.8 | 6.1 |
| the median machine from outside, % busy | 61 | 59 |

No, and no. The share no longer fell, but one run on other hosts can't show that the fixes did that. A metro's call still takes 3.7 frames where a district's takes 2.6, and a bounded write's median is 12 ms of the 18 that it has.

## Handing travellers over

| option | verdict |
| --- | --- |
| Every part works out every traveller's route, and they change over at set times | Not built. The old part's last write might land after the new part's first, so a player's last write could no longer be checked. It would also open hundreds of apps at one instant |
| The traveller starts afresh, with nothing passed on | Not built. It would lose its session tokens, and with them its routes and its causal past |
| **The old part lets its calls end, and posts its tokens and ledger in a group that the new part polls** | Built. 16,609 were handed over and as many taken in, and the run made as many calls as without (9,906,021 and 9,906,000) |

Each part draws the calls of all its metro's travellers, and drops those of the ones who are elsewhere. Those that fall due on the way are made on arrival.

## The metro, calmer and with more room

**The question.** Since those runs, [a cluster makes less work for itself](../slow-nodes/work-with-no-fault.md) on slow hosts. That was measured in the simulator, where the last such rule had gained too. Does it hold among 400 edges?
And the most machines that the full size can have would each take 2,500 calls/s. Are they then under half busy, so that it is worth playing? A district has a third fewer frames a call, so only a metro can say.

The same game at `bcdff9c1`, on the new seed 46201, with 80 machines of 8 cores for the edges and 13 of 3 for the regionals. That build still had [a voter at each standby](../outages/voter-at-the-standby.md). It passed the check.
Only one machine lost over 5% in the probe, and we replaced none. Under load 44 did: 9.0% on average, and 50% from the worst. The processors were of an older kind than the district's.

| | at `31515bca` | now |
| --- | --- | --- |
| on time, % | 90.7 | 87.5 |
| by minute | 89.7, 91.6, 89.8, 92.0, 90.3 | 86.2, 87.2, 88.3, 88.3, 87.7 |
| on machines that lost under 5%; 5 to 15%; more | 96.6; 92.3; 78.0 | 96.1; 87.5; 57.3 |
| answered, % | 99.98 | 99.88 |
| frames a call, first and last minute | 3.37, 3.97 | 3.30, 3.78 |
| nodes' CPU a call, first and last minute, µs | 600, 637 | 750, 757 |
| copied, GB | 6.1 | 5.2 |
| verdicts; takeovers | | 37,600; 1,021,000 |
| the median machine from outside, % busy | 59 | 64, and 67 later |

- **It is no better.** Frames and copied bytes fell a little, and takeovers are as many as in the first two runs. With other hosts and another seed, one run can't say whether the lower share is the build's.
- **The worst machines' players did worse.** One machine lost over half of its time for two minutes, and its players met 57,000 of the run's 75,000 refusals.
  Neighbouring edges share a machine here, so a slow edge's standby is as slow, and it no longer diverts to one that is no better off. We suspected that rule, but [on one machine](../slow-nodes/work-with-no-fault.md#five-slow-neighbours) it costs about half a point.
- **The full size is not played.** It would leave its machines about two thirds busy, and would only repeat this miss.

Next: play a metro with each domain's edges on different machines, as real boxes are. That would tell slow boxes from slow districts, at the price of more packets.
