# One rule for overload

## The problem

Five seconds at 1.5 times capacity left a cluster down for the next 45, with 10.6 attempts a call and thousands of takeovers. Beats, votes and calls shared one queue,
so load looked like failure. A call's clock began when it was dequeued, so owners ran dead work. And clients and entries both repeated without a budget.

Two demands pull against each other. Excess must be refused within milliseconds, or the rest is late. But a stall, or some hundreds of callers who each wait for an answer,
makes just as long a queue, and must be refused nothing. Delay can't tell them apart. Growth can: only calls that come faster than they run make a queue grow for long.

## What was built

| part | rule |
| --- | --- |
| order | A turn takes all else first, and then starts calls for 2 ms. Peers' calls go before clients', and letters last, with one start in eight |
| deadline | It runs from the call's arrival in the socket, and a call that is past it isn't run |
| shares | A function above the mean, or a group or player above a sixteenth of the recent time, waits behind the others |
| overload | The queue has grown in three intervals of 100 ms, past 2,048 calls and 0.2 s of work, and not just after a stall |
| shedding | A lane that has then stood for 100 ms serves its newest and refuses what has waited 5 ms. Calls behind long runs meet the same rule, at 100 ms |
| pressure | Turns start calls for only 0.25 ms, moves and repair slow to a sixteenth, and the entry paces its starts by how many are late |
| clients | A refusal names a pause, which doubles while there is over one refusal to two starts. The group's calls fail unsent meanwhile |
| budgets | Hedges and retries of shed calls share one in ten. So do an entry's repeats, while it or its peer is busy |

Bounds on memory and on a player's rate still refuse by themselves.

## The designs, in the simulator

Work there can now take a processor's time. Three edges and three regionals serve strict calls, each on its own processor or all on one. The figures are calls in time against
capacity (the highest rate with 95% in time), from 2 to 6 s into the overload; one seed each, of `BenchmarkOverload`.

| | own: 2x | 5x | shared: 2x | 5x | answered in the second second after 5x | stalls and closed loops that are refused, of 6 |
| --- | --- | --- | --- | --- | --- | --- |
| CoDel with adaptive LIFO | 4% | 2% | 0% | 0% | all | 4 |
| DAGOR, with slices of 0.5 ms | 88% | 2% | 71% | 0% | 3 to 6% | 6 |
| CoDel after growth, with slices of 0.5 ms | 75% | 66% | 30% | 25% | all | |
| that, paced | 81% | 80% | 74% | 71% | all | |
| **that, with slices of 0.25 ms and a quicker pace** | **96%** | **75%** | **90%** | **79%** | all | **0** |

I expected CoDel to be enough. It answers more calls than any, and recovers at once, but nearly all are late: its own queue is short, yet every node on a call's way is in a full turn
when each of its messages comes. Shorter turns cure that where a node has its own processor. Where nodes share one, something must stay idle, which is the pace: Breakwater's
control by delay, without its credits. A phone calls too seldom to hold credits, and asking for one would cost a round trip.

DAGOR's steps are its paper's, 5% down and 1% up, and they are too slow for 5x. I didn't tune them, since it also refuses on delay alone.

## On real processes

`go run ./audit --parts overload` offers four times capacity for 6 s, and then half. Before, calls were prompt again after 15 s. Now 96% are in the first second, and all from the second on.

`replay overload --capacity 1500` against `far-6-dense` with all nine nodes on one core, on a host so busy that only 89 to 97% were on time before any overload. Calls in time a second, one run each:

| | 1x | 2x | 3x | 5x | answered in the 15 s after 5x | attempts a call at 5x |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,392 | 128 | 49 | 14 | 47% | 6.4 |
| unpaced | 1,425; 1,081 | 498; 1,482 | 267; 712 | 335; 485 | 99% | 0.9; 1.0 |
| paced for as long as calls were refused | 1,502 | 1,233 | 1,189 | 1,202 | **63%** | 0.8 |
| paced for 2 s at a time | 1,400 | 810 | 897 | 1,188 | 99% | 0.9 |
| that, with slices of 0.25 ms | 1,191 | 769 | 645 | 737 | 99% | 0.9 |
| the same, at three times the host's load | 1,175 | 1,308 | 920 | 237 | 99% | 1.3 |

`commute` at 3,000 calls/s on that core, with outages, went from 11% on time and 98% answered to 20% and 81%: one run each, and other changes lie between the builds.

## What went wrong on the way

- **The pace sustained itself.** The third row is the best in overload, and the very fault that I had set out to cure. The host's noise made calls late, the pace fell, its refusals kept the node overloaded,
  and two calls in five were refused at 0.7x for good. Two softer remedies failed in the simulator. Now pacing ends every 2 s, and starts again only if most calls are then late.
- **Refusals sustained themselves** for callers in a closed loop, whose queue always stands. The queue must now grow again every 5 s.
- **Growth isn't proof either.** A thousand callers who connect over half a second make it, and so, we think, does a paused node that empties its sockets: `commute` on real machines had 92 refusals.
  Hence the 0.2 s of work, and the excuse after a stall. The count went from 512, with which the tables were made, to 1,024. It is now 2,048, since `bench` with 1,024 callers on one group then had 105,038 calls refused in one run of three; their hedges may have passed the count.
- **Refusing 500 calls at once** made a turn of 30 ms, and two false verdicts. A turn now sheds 32 more than it was brought.
- **A budget for all repeats** slowed recovery from lost answers between idle nodes, so it applies only to busy ones.
- **A noisy group never reached the queue.** Its calls ran beside the node, and piled up behind each other for 3 s. With the rule there too, the quiet calls beside it went from 33 to 52% on time, to 86 to 96%.

## What remains

- A closed loop of 1,000 calls at one edge, over 3,000 sockets, had 12% refused with a count of 512 or 1,024, and was not tried at 2,048; I have not found why. One of 300 has none, nor has `bench` with 1,024 callers over three entries.
- Pacing answers about a third fewer calls, to have more in time.
- Quiet calls beside 4,000 of 0.9 ms are 99.6 to 100% in time in the simulator, but beside a storm of messages only 91 to 94%: its lazy updates come in batches that fill a turn.
- On one core, a function that fills every node's workers takes the processor from the other nodes, and most quiet calls are late.
- Time on the way between nodes isn't taken off a deadline, and on a slow link beats wait behind calls.
