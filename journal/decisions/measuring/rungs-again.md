# Up the rungs, with lanes on threads

No release has been played on many machines since presence lost its second round, edges stopped pacing, and lanes took their own threads.

## A district, one edge a machine

**The question.** Do real boxes stall briefly or for long, and together or apart? Only long and independent stalls would justify a second entry for each call.
And how far is the district from what such machines allow? On one machine all nodes stall together, so it can't say.

`commute`, seed 79101, on `far-32-dense` with `--network 2ms`: 106,000 players and 16,000 calls/s on shared sockets. Each edge had a virtual machine of 4 cores, which also played its players; each regional had 2 cores.
Traffic between machines passed through user-space tunnels on the same cores. The runs below shared their machines, in this order, and all passed the check.

| build | seconds | stolen, mean % | on time, % | refused, % | nodes' CPU a call, µs | the busiest edge: on time, %; cores; stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| `0715a4c5` | 240 | 20 in its first 90 s | 71.2 | 1.6 | 1,029 | 46; 1.1; 13 |
| 4ac7e012 | 60 | 19 | 63.1 | 0.7 | 930 | not reported; 12 stolen |
| `0715a4c5` | 60 | 15 | 74.2 | 0.6 | 1,036 | 42; 0.9; 13 |
| the same with `cores = 1`, so no threads for lanes | 60 | 14 | 83.0 | 0.5 | 807 | 74; 0.6; 13 |
| `0715a4c5` | 60 | 16 | 75.0 | 0.6 | 1,011 | 80; 1.2; 0.6 |

**The stalls are short, and each machine has its own.** A thread of real-time priority slept for 4 ms at a time on two cores of each machine. The hosts took 20% of the time, and from 1 to 60% of a single machine's.
Yet the thread lost only 3.7% of its time in stalls of over 2 ms, 0.7% in those over 10 ms, and 0.06% in those over 30. So a slow machine is one where each wake-up waits a little, for minutes on end. We don't build a second entry for weak reads, which helps against long stalls.

**These machines don't allow 99.9%.** Before the game, a probe with no product in it timed a sync beside the answers of two peers of four. Its median was 2.2 to 12 ms by machine. It took over 10 ms in a tenth of all rounds, and in a fifth to two thirds of them on seven machines.
That is with idle machines, and two thirds of calls need such a round. We estimate a ceiling of 93 to 96%, so the rung is missed by some twenty points.

**Threads lose where a wake-up is dear.** The hot edge needs 0.6 of a core on one thread. With lanes on threads it used half as much again, and was later. That is one run, between two of the other kind.
With almost nothing stolen, the same machine was 39% idle, switched context 55,000 times a second, and kept calls queued for 3.9 ms on average.

## A metro of 400 edges

**The question.** Where does a metro's time go, now that neighbours are on different machines? Do frames a call stay level, and does the game go on through a regional's power cut and a backup, now that repairs yield?
Is it better to scatter neighbours, or to keep them together and send fewer packets? The full size is played only if this run is clean, and with the better layout. One machine holds 32 edges at this load, so it can't say.

`commute` for five minutes at `f7d835a9`, seed 79201, on `far-400-dense` with `--network 2ms`: 1,333,000 players and 200,000 calls/s. The edges were scattered over 100 machines of 8 cores, and the regionals had 3 cores each.
A regional lost its power from second 113 to 158, and a backup was asked for at second 223.

**The run failed, and we lost its report.** We gave the machines up without noticing that the copy of the merged report had failed. What follows is from the progress lines of nine parts, the last lines of the merge, and the regionals' logs.

| | |
| --- | --- |
| on time in the first minute, in nine parts | 16 to 80%; 50% of their calls |
| stolen from those machines | 7 to 47% |
| the median machine, seen from outside | 76% busy. The busiest were regionals, at 94 to 100% |
| seeding | half of the parts had finished after 165 s, nine in ten after about 270, and the last after 310 |
| the check | over 50 final totals did not hold. The one that we saw had never been read. **We can't show that the others were only unread**, nor what the check of histories found |

- **The regionals were the limit.** With 500,000 to 850,000 seats each on three slow cores, they were strained from the game's first second, and left each other unanswered for up to 36 s.
- **The root waited behind that backlog.** The restarted regional could not publish its restart for the four minutes that were left, and the backup was refused with `no_quorum`.
- **`up` put two regionals on one machine, and none on another.** That machine's memory was full.
- The second layout was not played.

## The full size

**The question.** Where does the time go at the brief's size, and do the promises hold there? The metro did not run cleanly, but its regionals had 3 cores of the 16 that the brief gives them, and [swamped voters are now spared](../../decisions/overload/swamped-regionals.md).
We could afford either another metro or the full size, and only the full size answers both questions. Its regionals get 8 cores. Neighbours share a machine, since scattered edges kept the metro's machines three quarters busy at a lower load than these will have.

**It was not played.** Three tries each stopped before the clock began, and each showed a fault that no smaller city had.

| try | machines | what happened | since |
| --- | --- | --- | --- |
| `8d716896` | 204 of 8 cores, and 40 regionals of 8 | Seeding collapsed after 15 s, in [a storm of calls](../../bugs/serving/slow-regional-starts-a-storm-of-calls.md) | Mended |
| `b6a0c945` | 198 of 8 cores, and 40 regionals of 6 | [Founding](../../bugs/membership/founding-a-large-city-stalls.md) had not ended after two minutes | Mended |
| the same, started in steps | the same | About 16 of 20 million groups were born in three minutes, and then [a few slow regionals held up the rest](../../bugs/serving/slow-regional-holds-up-births.md) | Mended |

It was [played later](last-rungs.md#the-full-size). The largest city that these tries reached follows.

## The metro again

**The question.** With the storm mended and regionals of 6 cores, does a metro hold its promises, and where does its time go?

[The table](time-of-a-metro.md) has the answer. Its histories passed the check, and every final total held. The regionals' machines were 43 to 82% idle, where the first metro's had been full.
It had no power cut, backup or forced moves, so those remain to be shown.
