# A voter at the standby

## The problem

A loaded group took whichever of its owner's twins had the lowest round trip. Twins are about equally near, so noise chose, and it chose the same for nearly all of a cell's groups.
In the planner's test world, 3 or 4 of `far-32`'s 32 cells had no voter where their players go in an outage, and 7 of the 32 in a metro of `far-96`. Each of their calls then took a further hop, for the whole outage.
That cost a group's first call 2.6 ms, of the 6 that it has to spare: its median was 26.9 ms against 24.3.

## The change

The search counts the owner's standby as 3 ms nearer when it picks voters. Whole layouts are priced as before. No other option was built.

**It was left out** at first, since no run below had fewer late calls for it, and some had more. [A crowd](cheap-outages.md#what-we-changed) later brought it in.

## Measured

Real processes on twelve cores of a busy machine, with every call listed (`experiments/busy-outage`). Each run has eleven or twelve outages.

```sh
tagalong up --city far-18-dense-2ms &
tagalong replay commute --size lanternfield --players 36000 --rate 5000 --duration 33s --outage-min 2500ms --outage-max 3500ms --own-sockets 2000 --sample 0.02 --seed 711
```

Each cell gives the old build and then the new. The new one also [tells only a pool's waiting clients](telling-clients.md#only-a-pools-waiting-clients), which acts in an outage's first 150 ms. Those are left out here.

| seed | the cell's inventory calls that were forwarded, of 2,700 to 3,800 | late in the cell that is out, of 7,000 to 10,000 | late in calm cells, of about 145,000 | stolen, % |
| --- | --- | --- | --- | --- |
| 711 | 1,486; 414 | 212; 381 | 72; 1,236 | 0.5; 1.3 |
| 712 | 1,131; 167 | 74; 58 | 226; 355 | 0.5; 0.6 |
| 713 | 269; 169 | 98; 91 | 120; 370 | 0.4; 1.1 |
| 714 | 143; 364 | 55; 105 | 142; 82 | 0.3; 0.6 |
| 715 | 1,390; 742 | 558; 739 | 61; 802 | 0.1; 1.3 |

The hop is gone, but **these runs don't show fewer late calls**. The new build met more stolen time in every pair, and was worse over all calls in three.
Within the old build's first three runs, where both kinds met the same host, 158 of 1,504 forwarded first calls were late, and 54 of 3,691 at the standby. Most of those 158 had the cause below; without seed 711 it is 4.6% against 1.6%.

To share the host's noise, we also ran both builds at once, on six cores each, with 20,000 players and 2,500 calls/s. Few calls lacked the voter in those runs, so they show only costs.
**The new build was worse in both:** 98.95% on time against 99.05% on seed 712, and 99.46% against 99.59% on seed 716. Calm cells had 397 late calls against 253, and 130 against 47.
We found no cause, and two pairs can't tell it from noise. So a cost of either change to calm cells is not ruled out.

## What is left: an edge that goes out as its standby returns

Clients keep away from a node for 1.5 s after it returns, and hear of the end over another second. If its twin goes out meanwhile, both cells use third entries, in other domains.
Those often have no voter, so a first call takes 31 ms. Nobody whom the returned cell's clients are connected to tells them in time either, so their calls wait for a hedge.
Two of seed 711's twelve outages were such. In the old build they made 169 of the 212 late calls above, and 118 more in the returned cell. Seed 715 had at least two as well.
A standby that diverts its guests has the same effect, which seems to explain seed 714's forwarded calls.

Two things are untried:

- A returned node could call its clients back as soon as it finds its twin down. It lags in every group written meanwhile, so [those calls would still be passed on](calls-at-the-standby.md#beside-a-voter-that-has-just-returned). The same flag also ends its deferring of lazy updates.
- The search could prefer the third entry as it does the standby. That may lengthen every bid.
