# Why the park fell with its load

## The problem

`park` was [77.7% on time, and 65.8% in its last minute](../measuring/crowds-in-parts.md#the-park), and failed for its generator. We took it for a lack of CPU, as the hot edges used 3.2 of their four cores.
**That was mostly wrong.** Between outages a hot edge served 7,000 calls/s on time, with two cores. The calls were lost in the seconds after one outage ended and the next began.

## Method

We sampled all threads with `perf` on 14 quiet cores of a Xeon, and compared each second after a change with the calm seconds beside it. The parks there had 10,000 or 11,000 players, on six edges or on four.
With four, one edge takes 7,000 to 8,000 calls/s, as at full size. Those runs skipped their final reads, so they check nothing. Each figure is one run.

## Where the CPU goes

A hot edge in a calm second, at 6,500 calls/s and about 4,000 pushes, with all changes below but the last three. The floors are estimates, at 12 µs for a write to a socket and 4 for a read. Lanes and guests have [their own entries](../call-cost/cold-calls.md).

| | cores | floor |
| --- | --- | --- |
| Lanes: serving, routing, following | 0.65 | |
| Guests | 0.41 | |
| The hub's turns, and Go's scheduler | 0.48 | 0 |
| Clients' sockets: reads, answers and pushes | 0.37 | 0.15 |
| Pongs | 0.04, and some of those reads | 0.04 |
| Peers' sockets | 0.16 | |
| Watches, in the API and the lanes | 0.09 | |
| Timers | 0.01 | |
| Collections | 0.06 | |
| Handshakes and tokens | 0.04 | 0.04 |
| All | 2.33 | |

No item stands out, and TLS's records are too small to list. A connection costs a node about 0.8 ms, of which 0.2 is its token.
In the 0.7 s after a change of outage the nodes took 1.7 cores more, and **1.0 of that was handshakes**.

## What we changed

| seen | cause | change | gain |
| --- | --- | --- | --- |
| A cell opened its third connections at once | Its entry and standby were both out, or diverting, for a moment | [Lookouts](../outages/whole-domains.md), which were built for another reason | Not timed alone |
| With those, a park on four edges still collapsed for 17 s, and opened 77,000 connections for 33,000 | Every phone had a ping outstanding at its paused entry. When the standby's report ended, or the standby went out, that ping was long overdue, so all probed | The seconds for which a silent socket is left alone count from the end of the report, in all three clients | These three together: from 63.4 to 87.4% on time, 42,000 connections, and almost no probes |
| The generator was 2 s behind | Those handshakes kept the other phones' pongs waiting, so they probed too | It computes handshakes on one thread for each part | Its lag's p99 fell from 2,258 to 34 ms |
| Handshakes took two of a busy edge's cores | The turnstile had three places of four | One place while the loop is busy | |
| Some calm seconds had a fifth of their calls late, though the nodes were on time | The generator's collections, in which each of its goroutines must help | None until it has a sixteenth of the machine's free memory | They no longer show |
| A lobby's read ran five times a second, for one change | Any write runs it | A *memo*: a small run notes the keys that it got, and stands while they hold the same | `look` was 5% of a hot edge. CPU a call at full size: 753, 753 µs before; 737, 735, 729 after |
| A cell's watches resume in the 100 ms in which its calls need elections | | They read behind the calls, and share a memo | Not timed alone |
| Each step of a diversion was written to every socket | Clients draw their own lots | The entry draws a player's, and tells only that tenth | A tenth of the writes, by count |
| At full size, 66,000 connections for 40,000 | One edge is the third entry of most players, and closed its oldest lookout for each that came. We reckoned that nobody's pause grew | It closes the newest | **None seen:** 67,000 and 71,000 after. The rest are untraced |
| Edges that had just returned served half their cells for 10 s and more, while a neighbour took 9,000 calls/s | We infer that they diverted for their own catching up. It happened just when the next node to go out was no close neighbour, which would have kept them from it | No diverting for 3 s after a return | In the simulator, none are diverted where 80% were. At full size a returned edge still served half its cell |

A memo is held against the state at each use, so no write path knows of it. We did not build the usual design, in which each write is matched with the watchers' keys: a patch, an import or a migration that forgot it would freeze a watch.

## Results

`experiments/crowd/play ./tagalong ./tagalong park 180 --seed 77103`, on a virtual AMD EPYC of 32 cores that ran nothing else, in the order of the runs. Other work on takeovers and threads landed meanwhile, and is in these too.

| build | stolen, % | on time, % | in the last minute | refused, % | generator's lag, p99, ms | timer to watcher, p99, ms | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a96af86b, without the last two changes | 0.94 | 77.7 | 70.4 | 0.73 | 4.6 | 540 | skipped |
| | 0.12 | 89.7 | 85.1 | 0.26 | 1.0 | 373 | skipped |
| | 0.27 | 92.4 | 90.2 | 0 | 0.9 | 140 | skipped |
| With those, [backstops](../outages/whole-domains.md) and more garbage, on another such machine | 0.50 | 68.3 | 54.1 | 1.26 | 9.4 | 975 | passed |
| | 0.17 | 85.8 | 78.7 | 0.51 | 1.3 | 388 | passed |

**The goal of 95% is missed, and the later build did worse.** A call took it 724 and 691 µs, against 742, 681 and 667, and twice as many groups moved for a diversion.
We could not play the two builds in turns, so we don't know whether the machine or a change is the cause. The generator is sound in all five runs.

## Wrong guesses, and what lost

- **That Go's idle markers starve a busy node's lanes.** They never steal from another processor's queue, so we expected the node to run on one core during a mark. `experiments/park/stirred-lanes.patch` forces collections, and wakes them in three ways.
  At two cores of load the lanes kept their cores, and no way differed from none: the run was 99.94% on time.
- **More garbage between collections,** up to half the budget (`experiments/park/more-garbage.patch`). Calm seconds with a collection were 22% late, and the others 13%. But a hot edge then held 1,780 of its 2,048 MiB, and we could show no gain, so it was taken out.
- **A park of one minute as a stand-in.** Players then arrive three times as fast, so a paused entry wakes to three times the handshakes. It gave 55 to 65% on a host with 3 to 6% stolen, and could show nothing else.
- **Fewer pings.** They are about a tenth of a cool edge, but few at a hot one, which already asks for rest. And they are how a phone notices a new address within a second.
- **TLS resumption** was not built. The storms were of handshakes that nobody needed.

## What stands in the way

In the third run a late call took 51 ms, where its floor was 18. It waited 14 ms for its peers, 8 in queues, 4 to be forwarded and 3 for a takeover.
At full load each change of outage makes about half a second's calls late, and there is one every 8 s. That is over half of the late calls. The rest come in calm seconds, in which four edges each take 2.6 to 3 of their four cores.

So the park has no CPU to spare, and a few percent more a call tip it: edges then divert to neighbours that are as full, and keep diverting for up to a minute. We would next try to end a diversion as soon as its refuge is the busier.

## Twice an edge's capacity, again

`bench excess/client`, as [before](excess-on-threads.md#figures), but beside other cores that were overloaded. In turns, cb7cd6aa kept 79 and 62% of its peak in time at the step of 1.5, and 0715a4c5 kept 85 and 65%. That is too noisy to rank them, and short of 90%.
