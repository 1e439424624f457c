# When a whole domain goes out

## The problem

`commute --outages domains` was 93.5% on time, against a goal of 99.8%. Hardly any of that is physics. The third entry is 4.5 ms away, so a first write there can take 26 ms.
We listed every call (`experiments/outage-calls`) of this run, which loses a sixth of its city every 12 s. That is about six times as often as the district does.

```sh
tagalong up --city far-18-dense-2ms &
tagalong replay commute --size lanternfield --players 45000 --rate 6000 --own-sockets 2000 --duration 60s --seed 7801 --outages domains --outage-min 2s --outage-max 3s
```

Each row is one run of real processes on 14 cores, on a seed that was tuned on. The counts are of late calls.

| build | on time, % | the domain's cells: first 0.3 s, of 1,360 | later, of 9,150 | other cells meanwhile, of 60,200 | stolen, % |
| --- | --- | --- | --- | --- | --- |
| before | 96.58 | 1,179 | 6,294 | 3,554 | 15 |
| lookouts; no two voters in a neighbouring domain | 99.21 | 856 | 908 | 361 | 0.03 |
| lookouts; five edges, and no regional at all | 99.59 | 699 | 87 | 250 | 1.2 |
| with a backstop and a second pulse; busy groups replace two silent edges at once | 99.50 | 674 | 318 | 407 | 0.04 |
| **they do so one at a time; a cut-off domain voices no suspicion** | **99.75** | 366 | 150 | 38 | 0.02 |

The first row met a noisy host, but its calls outside outages were 99.9% on time.

## A lookout

A phone's entry and standby share a domain, so nobody was left to tell it. Each one's first call was hedged twice, and then waited for a handshake.

| option | why not |
| --- | --- |
| A standby in another domain | Its hop takes 4.5 ms and not 2, in every single outage. [The model](busy-outage.md#the-voters) lost 0.04 to 0.5 points of the main job to that |
| A third socket like the other two | Each single outage would bring three times the notices, a third entry's false verdict would move clients, and a crowd would need half as many files again |
| **A third socket that is only a *lookout*** | It hears only when both others are out, is dialled at leisure, and is the first to be closed |

Two things then kept the first 300 ms late:

- **A domain that was cut off called the third entry silent,** and its clients came back until it knew that it was stranded. A node now accuses no other domain until it has heard from one. We first forgot suspicions, which go by another path.
- **The third entry went by beats,** and took 95 to 130 ms. A busy edge now keeps a pulse with it, at half the standby's rate. In the simulator its verdicts then take 33 ms. A cell under about 300 calls a second still has none.

Hot edges far from the outage also stood still for 20 ms, 240 ms into it. That was the walk over 32,000 replicas for busy groups with two voters down, which any two outages among a node's partners began. It is now a chore.

## Five edges and a backstop

With two of a group's four edges gone, every commit waits 20 ms for the regional. Most groups are called once in an outage, so replacing voters afterwards mends little: in the district 30 to 40% of the domain's calls stayed late throughout.

| option | why not |
| --- | --- |
| Four edges in four domains | It leaves no voter at the standby |
| Taking over every group in advance | Ten thousand elections and moves, for the 3,000 or so that will be called. Not built |
| Seven voters | Half as many updates again, and a third follower for each commit. Not built |
| Five edges | No replica would outlast a fault that is common to a metro's edges |
| A sixth voter of no weight | The order of voters would come to bear on safety, and every rule for old disks counts voters |
| **Five edges, and the regional as a learner that stays** | |

The protocol already bears a learner for any length of time, so a *backstop* needed no new invariant. The work was in all that releases, repairs, drains and recovers replicas.
A review found that `status --can-lose` let a group's last replica go, and that a backstop which was replaced beside an outage could stop its group. Both have stories.

Minted names keep a voting regional, since a name has no room for a backstop. Their other two edges are now in two domains, which makes a bid 0.8 ms longer.

## What it costs

Two cities of twelve edges ran side by side, on 16 cores each, with single outages (`experiments/crowd/play ... district 45 --outage-max 6s`). Each cell has the build before, and then one with backstops and the second pulse.

| seed | on time, % | CPU a call, µs | stolen, % |
| --- | --- | --- | --- |
| 78501 | 98.11; 98.28 | 772; 845 | 0.4 |
| 78502 | 99.60; 99.58 | 673; 711 | 0.1 |

**So single outages gain nothing, and a call cost 6 to 9% more,** for one more update a write. We had guessed 4%. The simulator had promised half as many late calls beside an outage's first 200 ms, which these runs can't show.

A backstop's updates therefore gather for 2 s. In the simulator (`far-9-dense-2ms`, 400 calls/s a cell) a call then has 2.60 updates answered and 2.96 frames, against 2.33 and 2.86 with a voting regional. Without gathering it would have about 2.82, by arithmetic.
Two more pairs, on seven cores each and beside other work, then took 502 and 531 µs a call, and 465 and 493. **That is still 6% more,** so gathering relieves the regionals more than the whole. We have not timed the second pulse by itself.
They were 98.47 and 97.86% on time, and 98.74 and 99.45%: each time the city on the same seven cores did worse.

Edges store a quarter more. And three of five edges are out 0.008% of the time if each is for 2%, where three of four were for 0.003%. In return no call waits for the regional when two are, which [the model](../placement/replica-menu.md#five-edges-and-no-regional) put at 0.03% of calls.
A busy group replaces two silent edges to narrow that. When all did so at once, the changes made more calls late than the outage itself.

## The district

`experiments/crowd/play ... district 170 --seed 78407 --outages domains`, on 32 cores. A domain was out for 17% of the run, in seven outages. One run each.

| build | on time, % | the domain's cells: first 0.3 s, of 3,890 | later, of 32,500 | late with no outage near, % | stolen, % |
| --- | --- | --- | --- | --- | --- |
| lookouts, and a regional that votes | 98.28 | 2,952 | 12,929 | 0.59 | 2.5 |
| lookouts, and five edges alone | 99.74 | 2,497 | 801 | 0.03 | 0.07 |
| all but the backstop's 2 s | 99.42 | 2,101 | 2,899 | 0.22 | 0.26 |

**So 99.8% is not shown.** The hosts differed more than the last two builds may: the third run was seven times as often late with nothing out.

## What is left

A call at a third entry has 4 ms to spare, and that entry has one or two more cells' calls, nearly all of them bids at first. So any noise of the host shows there before anywhere else.
A hot domain's first 300 ms stay half late, as its waiting calls all arrive together.

## The radio, and a studio's functions

Single outages, one run each, on 14 cores with under 0.05% stolen. The first four are the city above, for 40 s on seed 7802, before backstops' updates gathered.

| `commute` | on time, % | |
| --- | --- | --- |
| the samples | 99.84 | |
| with `--radio-p99 20ms` | 99.53 | 0.04% were out of any design's reach |
| `--functions go`; `ts` | 96.7; 95.6 | The cores were 74 and 66% busy, partly with other work, and two hot edges had two thirds of the late calls |
| `far-12-dense-2ms`, 10,000 players and 3,000 calls/s for 35 s, seed 7803: the samples | 99.975 | The cores were 11% busy |
| there, Go; TypeScript | 99.947; 99.885 | 22 and 17% busy |
| the first city with `--outages busiest`, 62 s, seed 7804 | 99.959 | 111 of its 156 late calls were in the cell that was out |

With cores to spare both are within 0.1 points. But those two runs had 1.01 and 1.08 attempts a call, and 2 and 19 timeouts. In Go's, a few players' updates of their presence got `stale_id` hundreds of times, each under a new ID.
We have not traced that. Our guess is that a client's overlapping writes of one key keep overtaking each other.
