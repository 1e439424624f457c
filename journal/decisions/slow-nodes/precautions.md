# Precautions give way on noisy hosts

## The problem

Some work only guards against a rare late call. It was all priced on quiet hosts, where work is nearly free. Where a tenth of calls are late, any work makes more of them late.

## What each mechanism buys there

Real processes: `commute` on `far-16-dense-2ms`, 8,000 calls/s for 60 s, with the nodes on seven cores that they kept 80% busy. Each node was stopped for a tenth of its time, for 1 to 30 ms at once, and one time in a hundred for up to 150.
Three cities played at once, on cores of their own, and one of them was unchanged. Each cell is a seed: the share on time in percent, unchanged and without the mechanism. Under 0.7% was stolen, but 1.8% for the cells marked *.

| without | | | | frames a call | CPU a call |
| --- | --- | --- | --- | --- | --- |
| the pulse | 86.0, **87.4** | 87.1, **88.1** | 88.2, **89.1** | -2% | -1.5% |
| handing groups back | 74.0, **75.6*** | 84.0, **84.8** | 86.0, **86.3** | +2% | 0 |
| spares | 74.0, 73.9* | 84.0, 83.4 | 86.0, 85.7 | -18% | -3% |
| spares and hedges | 86.0, 83.6 | 87.1, 84.4 | 88.2, 85.4 | -26% | -5% |

We had meant to give spares and hedges a budget. But their frames are cheap and they pay, even on full cores, so they stay as they are.

## What grows in a commute

A real district shows no fall, and [the full size](../measuring/time-of-the-full-size.md) did. Its metros are 30 km across, so we simulated 134 edges on such a disc, on [slow hosts](slow-patches.md#a-model-that-does-the-same), with travel at 7.5 times its speed:

    go test ./internal/tools/sim/placement -run none -bench 'Rush$' -rush.city far-400-2ms -rush.thin 25 -rush.length 4m -rush.speedup 7.5 -rush.patches

We cut the limit of 128 far copies to 5, in step with the players. From its second tenth to its eighth, messages a call rose from 8.9 to 11.8. A metro of 400 edges went from 9.9 to 13.2.

| of that rise | messages a call | whose |
| --- | --- | --- |
| changes of voters for `late`, at about 95 messages each | 1.0 | ours. In a tenth of the run 882 groups moved for that, and such groups served about 70 calls |
| changes of voters for `closer` | 0.5 | the commuters' |
| renewals and updates of far teams' copies | 0.4 | ours, and for the commuters |
| sites of neighbourhoods | 0.3 | mostly the model's, whose neighbourhoods are five times too wide |
| forwarded calls, approaches, spares and probes | the rest | the commuters' and the hosts' |

So `late` no longer follows queues, as we had feared. It follows distance, but for the three groups of a traveller's four that get one call in a quarter of an hour.
Nor are voters left behind: a call at its owner was within 0.2 ms of the best layout throughout. And most takeovers are for real outages.

## The design

`Detector.Noise` rises from 0 to 1 as the share of all peers' answers that are too late for a call goes from 0.5 to 3%, over 20 s.
We did not use the share of late calls. That counts distance, so an edge full of travellers would drop the very copies that keep them on time.

The bar is by arithmetic. A move is the work of fifteen calls, and saves an idle group a quarter of a late one. If a call's worth of work makes others late as often as a call is, that stops paying at 1.7%. A far copy, renewed forty times for each read, comes to about the same.

| as the noise rises | by itself |
| --- | --- |
| **A pulse allows for stalls up to four times as long as the last**, so a host that stalls keeps none. A sound edge beside a slow one keeps its pulse | On the seven full cores, in three pairs of 150 s with 0.1% stolen or less: 84.3, 85.7 and 88.4% on time, for 83.0, 84.6 and 87.6. Half the verdicts, a tenth fewer takeovers, and 2% less CPU |
| **A traveller's idle group moves only from about twice the allowance** | In the model, 597 moves for `late` and not 2,726; 3,096 changes of voters and not 4,774. At the peak, 8.5% fewer messages and 2.8% less CPU |
| **No copy is kept for its distance alone** | At the peak, 3.3% fewer messages, 3.1% fewer frames and 2.4% less CPU |

With all three the peak has 10.4 messages a call for 11.8, and 4.8% less CPU. **The model's share on time is unchanged:** 96.29% for 96.34. Its processors have room, so it shows what the changes save and cost, and not what that saving buys on full machines.
The metro of 400 edges made 1,678 moves for `late` and not 5,588, changed voters 8,218 times and not 11,863, and copied 112 MB and not 153. It was 96.4% on time either way.
On quiet hosts the noise stays at zero, and 99.96% are on time before and after.

**A wrong guess.** A higher bar for idle groups at first saved 4% of those moves. `Escort`, which is for callers who travel without saying so, took whatever the planner had turned down, past its price and in a hurry. It now leaves alone a group that is only announced.
On quiet hosts that saves a tenth of the changes of voters. Also asking three times the price for a late group with few calls saved nothing more.

**A mistake.** At first the higher bar held for every idle group, so on a busy machine a player who opened the app across town didn't get its groups. `TestOneWordBringsAPlayersGroupsAndNobodyElses` showed that.
It now holds only if the caller's last two entries are neighbours. The model's figures are from before this; its players never turn up.

## Handing back stays

The first runs suggested that it costs more than it buys. We then played 150 s with the new pulse, and with no strict group handed back. That was 84.1, 85.8 and 88.3% on time, against 84.3, 85.7 and 88.4, with the same CPU a call and about half the moves.
So there it breaks even, and on quiet hosts [it saves frames](../placement/frames-over-time.md). What it had seemed to cost was probably the round trips after false verdicts.

## The planner's own time

It took 2.8% of the CPU of 100 real edges.

| | share | now |
| --- | --- | --- |
| A crowd's review tried about fifteen owners | 1.3% | It tries its voters and the four nearest to its callers: 12 µs a call for 20 in `BenchmarkDecide` |
| Any gauge that moved voided the remembered layouts, which on noisy hosts was every ten seconds | 0.9% | Such gauges share a fit: about half the searches in the simulator |

With those four owners, and not the voters, team writes in `experiments/placement-model` were as punctual as with all (99.72 and 99.81%, for 99.70 and 99.80). But a large group then took a new voter where a handoff would have done.
Reviewing a punctual crowd every 45 s, and not 10, saved 60% of the searches. It seemed to cost about a tenth of a point, so we left it out.

## What it costs

On noisy hosts a real outage is noticed by beats, in about 90 ms and not 30. A traveller's first call to an idle group may be late, and so may a read of a far team. Calls of the first kind are 0.14% of a commute's.

## What stands in the way

On the seven full cores above, even a read from a copy is 4% late, and a strict write 17%. No mechanism that we took out gained much over a point there. Five late calls in six are put down to queueing, so the rest takes a cheaper call.
A change of voters still takes about 95 messages, and those for `closer` still triple in a commute.
