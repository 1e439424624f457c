# What an outage still costs

We listed every call of some replays (`experiments/outage-calls`), and took the causes in order of size. The largest was [an edge that comes back as its neighbour goes out](second-hand.md). These are the others.
Unless a table says otherwise, figures are single runs of real processes on 14 cores, with data in memory, while other work had the machine's other cores.

## The floor

A write is lost if it reaches the edge in the 9 ms before an outage, or before its phone has the notice. The way up takes 6 ms and the notice 7, and a call that is sent again within 5 ms is still on time.
If the standby speaks after D ms, that makes 17 + D ms of writes late, and D − 2 ms of the third of calls that a copy answers.

| | D, ms | of the cell's calls are late, ms |
| --- | --- | --- |
| any design with one entry | 0 | 11 |
| a missed pulse, by arithmetic | about 15 | 26 |
| `--outages busiest` on `far-18-dense-2ms`, two outages: 98 late in their first 100 ms, at 1,700 calls/s | | 29 |

After the first 300 ms that cell had 16 late calls in 15,457, and the whole run was 99.865% on time, with 1.7% stolen. So a single outage of a cell that has cores to spare is near its floor.

## What we changed

| seen | change | by itself |
| --- | --- | --- |
| A node that was back held its calls for 45 to 60 ms. It asked the root for news at its next tick, and served at the tick after the answer | Both ticks come at once | In the simulator such a call takes 26 to 31 ms, and took 30 to 56 |
| One voter that had missed a lazy update made every bid of the next 3 s carry a snapshot, which it stored whatever it held | For 300 ms, and as steps, which a voter can skip | Snapshots for lagging voters in 17 s of a crowd: 1,618, against 2,407 to 3,338 with the catch-up at second hand alone. Other work landed between those runs |
| A crowd that had collapsed replaced 4,237 voters for `outage`. Runs that kept up replaced 0 to 343 | An owner whose calls wait over 2 ms for its processor replaces none. Repairs don't go by this | Not timed, as no later run collapsed in that way. We did not stop it whenever a close neighbour is out, since that is the only time that it is needed |
| In one run no hot cell's groups had a voter at its standby. 31% of the calls that were passed to another domain were late, and 2% of those that ran at the standby | The search [counts the standby as 3 ms nearer](voter-at-the-standby.md) | Below |
| A quiet node spoke once on its return, just after a ping to it was lost, and was found only 500 ms later | It is asked again at the next tick | In the simulator only |

`flaky` at 20,000 calls/s on 32 cores, for 25 s, with 6,400 own sockets. The two builds took turns, and differ only in the standby's voter. Each cell has the build without it first.

| seed | on time, % | passed on by the standby, % | stolen, % |
| --- | --- | --- | --- |
| 8101 | 96.6; 90.4 | 1; 12 | 0.05; 8.6 |
| 8102 | 96.6; 95.2 | 1 and 0; 1 and 1 | 0.1; 0.1 |
| 8103 | 89.4; 91.9 | 7 and **97**; 3 and 1 | 0.05; 2.9 |

**That shows no gain overall.** Two of the new build's runs met stolen time, and only one outage in five lacked the voter. In that outage 2,593 of the cell's calls were late from 1 to 3 s, against 5,515 with the voter and a noisy host.
We kept it since chance should not decide whether a hot cell's calls cross two busy nodes.

## What we did not build

- **One election for all of a node's groups.** In a hot standby's first half second, takeovers took 8% of a core of the 169% that it used, with the calls that they carried. In the simulated district a first write takes 23.6 ms, and 2 of 4,614 were late. There is nothing for a fence to win.
- **Splitting a hot cell among its neighbours.** With [lanes on threads](../call-cost/lanes-as-actors.md), a standby with two cells and 8,700 calls/s had 3% late once the first second was over.
- **Telling all active sockets of a missed pulse,** in place of 128. It would save the others 8 of their 37 ms. Untried.

## Earlier hedges

A commit that has asked only the dead voter takes 17 to 25 ms. These are 48 outages in a row at 250 calls/s a cell, in the simulator (`BenchmarkDistrict/in-a-row/far-18-dense-2ms`), where about 530 calls are late in all.

| | such calls late | frames a call | syncs a call |
| --- | --- | --- | --- |
| as built | 110 | 3.32 | 0.92 |
| once a voter is overdue, all that wait for it hedge; reads allow for no sync; four times as many looks | 88 | 3.33 | 0.92 |
| every near voter is asked at once | 59 | 4.21 | 1.09 |

Neither is worth its rules or its frames (`hedges.patch`).

## Whole domains

**The goal of 99.8% is missed by far.** `--outages domains` on `far-18-dense-2ms` was 93.5% on time in 45 s, with 2.5% stolen. A domain was out for a fifth of the run. Of its 21,000 late calls, 18,000 came with the longer of the two outages:

| about | were | would need |
| --- | --- | --- |
| 8,300 | sent more than once, since nobody is left to tell their clients | a connection to another domain, always open |
| 5,300 | in other domains, and needed the regional, as their groups had two voters in that one | voters in three domains |
| 2,600 | others in the domain's cells that needed the regional | five edges, so a regional that doesn't vote |

Each needs another design, and any one is enough to miss the goal. We priced a pair of voters in another domain at 1 ms, but both its runs were spoiled by other work, so that is untested.

A phone with its own socket got to its third entry within 400 ms in all but 12 of 1,315 cases. Two fifths of the repeated calls on shared sockets took 2 s. The likely cause is that slow bulk calls, at seeding, had taught those clients to hedge only after a second.

## What is left

In a crowd, it is the second after a **long** outage ends as another begins. Every owner then sends the node that is back some 10,000 groups a second, while every commit needs its vote.
With seeds 8102 and 8103, 70 to 100% of that cell's calls and 14 to 60% of the others' were late for a second. Two of those four runs then had a storm of retries, with 1.2 to 1.3 attempts a call and 500 timeouts. We [traced that later](pace-of-a-return.md).
