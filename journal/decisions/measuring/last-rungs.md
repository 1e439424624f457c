# A metro amid three troubles, and the full size

[The last tries](rungs-again.md) left two things unshown: a metro that loses a regional at its peak, and the full size itself.

## A metro amid three troubles

**The question.** Do the promises hold at 400 edges through a regional's power cut, 20,000 forced moves a minute and a backup, all in one run? The first such run failed on regionals of 3 cores, and its report was lost.
One machine holds 32 edges at this load, and its regionals have a twentieth of a metro's seats each, so it can't say. The full size is played only after this.

`commute` for four minutes at `5a30b9e1`, seed 79401, laid out as [the last metro](time-of-a-metro.md): 1,333,000 players and 200,000 calls/s on 84 machines of 8 cores, and 13 regionals of 6.
One regional lost its power from about second 65 to 110. The backup began at second 161, and the forced moves went on throughout.

**They hold.** The run passed: 2.8 million operations and 2.1 million final totals were checked, and none was wrong. Of 49.7 million calls 99.94% were answered, and **86.9% were on time**, on hosts that stole 13.5% of the time.

| trouble | what happened |
| --- | --- |
| the power cut | Up to 345,000 groups were under strength, from second 99 to 152. Only 17,900 were repaired, since the regional came back. Nine calls of the whole run got `no_quorum` |
| the backup | 6.8 million groups and 15 GB in 217 s, to a file of 5.8 GB. Its first 79 s were beside the game. We did not restore it |
| 78,400 forced moves | 189 ms at the median and 1.6 s at p99; 1.0% were refused |

The goal is under half a point lost to each, and this run can't tell so little: by tens of seconds the share went from 81 to 91%, with the hosts. It was 88.4% in the 40 s of the cut, 85.0% in the 30 s after the regional's return, and 88.6% beside the backup.
The minute before the cut had 84.5%. So only the return may have cost anything that shows.

The late calls follow the hosts from moment to moment. Each machine's run is here cut into stretches of about 5 s:

| stolen from the player's machine in that stretch | under 2% | 2 to 5 | 5 to 10 | 10 to 20 | 20 to 35 | more |
| --- | --- | --- | --- | --- | --- | --- |
| share of calls, % | 18 | 20 | 20 | 19 | 13 | 10 |
| on time, % | 96.3 | 94.8 | 94.1 | 90.3 | 78.8 | 43.0 |
| share of late calls, % | 5 | 8 | 9 | 14 | 21 | 43 |

A quiet machine's players still depend on owners and voters at slow ones. Frames a call rose from 3.85 to 4.50, the last minute having the backup's too. The 244 outages came with 37,800 verdicts and 1.15 million takeovers, two thirds of them for diverting.

## Before the full size: 100 edges, two builds

**The question.** Since that run, slow regionals rest, seeding has a wider window, and edges that are slow together keep their clients. All three were measured in the simulator, where two earlier cures gained and then lost on real machines.
Do they gain here? Machines that are slow each in their own way can't be had on one host, and 100 edges are the fewest with three metros and several machines in each.

`commute` for 80 s, seed 79402, with 333,000 players and 50,000 calls/s on 21 machines of 8 cores, and nine regionals of 3. The three runs shared those machines, in this order.
No check found a wrong answer, but **all three failed for their starved generators**, which sent 2 to 3% of the calls over 30 ms late.

| build | stolen, % | on time, % | in stretches with 5 to 10% stolen; 10 to 20; 20 to 35; more | refused, % | moves | takeovers | frames a call | seeding: half; the last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6c35e14d` | 18.7 | 77.2 | 95.0; 93.6; 73.1; 25.2 | 2.0 | 19,300 | 51,000 | 3.42 | 56; 118 |
| `5a30b9e1` | 23.4 | 68.1 | 93.5; 84.8; 68.1; 28.9 | 0.6 | 35,900 | 99,000 | 3.58 | 47; 94 |
| `6c35e14d` | 21.7 | 68.9 | 96.4; 91.3; 75.9; 21.7 | 3.2 | 15,800 | 73,000 | 3.39 | 46; 102 |

At like stolen time the new build is 2 to 9 points better up to 35%, with half the moves. Beyond that it is worse, and **it refused three to five times as many calls**: probably hot cells on starved machines, which now keep their players.
Seeding is no faster, since here it waits for the slowest edges' machine and not for the directory.

## The full size

**The question.** Where does the time go at 1,240 nodes, 4 million players and 20 million groups, and do the promises hold for ten minutes? The faults that stopped the last three tries are mended, and a metro has run cleanly. No smaller city has had those faults.

**It was played, and it failed.** [The table](time-of-the-full-size.md) has where its time went. All 20 million groups were born, and the game ran for its ten minutes. Of 372 million calls **58.0% were on time** and 98.6% were answered, on hosts that stole 15.7% of the time.
`replay` fails the run on four counts:

- The generators sent 4.6% of the calls over 30 ms late.
- One generator of 215, on a host that stole half of its time, was still making calls 110 s after the end, and did not stop when told to. Its record breaks off.
- The final reads crawled. We interrupted the last parts after 197 s, with 5,407 groups unread. The other 8.6 million final totals held.
- The check of histories reported 12 groups, of 209,000.

Seeding showed a fault of the new rule for slow regionals: [most rested at once](../../bugs/serving/most-regionals-rest-at-once.md).

### The check

We took those groups' calls from every part's record, the dead part's whole file too, and checked them again.

| groups | finding |
| --- | --- |
| ten inventories | They pass. [The merge had left out writes](../../bugs/tools/dead-part-makes-travellers-look-wrong.md) that the dead part had recorded |
| one neighbourhood | A read saw a position 0.4 s before the only recorded attempt to write it. That attempt is the dead part's, and its request ID had been made 2.4 s before the read. It was answered with the very version that the read saw. So an earlier attempt took effect, and is in no record |
| one inventory | Its final read shows one more write than any record has, which added 4. No recorded write added 4, so nothing took effect twice, and nothing is missing. Its player had travelled from one side of the dead part's cells to the other |

So we found no wrong answer. **The last two are inferred, and the check was not clean.** The dead part's record also has `unauthenticated` for its last calls, probably since the first part had by then removed the run's token.
