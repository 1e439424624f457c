# A collapse, and who kept it going

## The problem

Two town runs on a busy host fell to no call on time, and answered only 46 and 78% of their calls. Local reads timed out like all others,
and the history held up to 1.7 times the usual attempts. Only the summaries were kept. We suspected the nodes: a storm of false verdicts had [done this before](../outages/failure-detection.md#the-storm).

## Taking cores away

`commute` in the far town's 105 nodes, at 8,000 or 9,000 calls/s, with some processes confined to a few cores for 20 s. One run each.

| confined | meanwhile | after the cores came back |
| --- | --- | --- |
| the nodes, from 12 cores to 3; the generator on four of its own | About 40% answered, the rest timed out or were refused | Over 90% on time within 6 s |
| nodes and generator, from 16 cores to 4 | The generator fell 14 s behind, and for a stretch *no* call was answered | It caught up at twice the usual rate, with every call late until it had |

So the nodes come back by themselves. Their profile while starved had no peak: it was the usual work, and too much of it. Only the second row looks like the collapse.

## The generator's part

Phones act [in the order of their own times](../measuring/replay-timing.md#only-one-timer-needs-to-be-punctual), so a goroutine that was 5 s behind held each answer for 5 s.
But a client's timers run on the real clock. From 50 ms behind, phones hedged and shunned their entries, which drew groups to the standbys. From 2.5 s they hedged
without a budget, and from 5 s every call timed out with its answer waiting in the generator. All of that is more work for a machine that was already too slow.

| option | verdict |
| --- | --- |
| Give the client a clock that the generator drives | The client is the product, and would carry a seam for one tool. Not built |
| Count a call as missed, and don't send it, once the generator is a second behind | It recovers soonest, but by offering less than the scenario's load. Not built |
| **An answer waits for the phones for 30 ms at most** | A call that starts 30 ms late is late whatever its phone knows, so no call gains by it |

The town at full load on 32 cores, with the generator stopped for 7 s; and 9,000 calls/s on ten cores. One run each:

| | before | after |
| --- | --- | --- |
| town: late calls, of a million | 223,000 | 160,000 |
| town: refused as `overloaded` or `session_behind` | 196 | 0 |
| ten cores: seconds of the schedule until the generator had caught up | about 24 | about 15 |

We could not make a collapse last, but a host that took a fifth of the machine's time then did it for us. In three alternating pairs of town runs, the release before answered 99, 48 and 78% of calls, and this one
99.99% or more. Other changes lie between those builds too. The share on time did not improve ([the first release's figures](../measuring/first-figures.md)): a machine with too little CPU still makes most calls late.

## Plain HTTP had one of its own

A town run with `--http` then collapsed too, with 58% answered. That one we could reproduce: after a stop of 2 s the generator held all of its 20,000 files, and stayed so. Each waiting call had opened a connection,
idle ones to some entries kept the files that others needed, and every failed dial was retried. Any server that used a `Pool` so could have met it. A Pool now has 128 calls under way at an entry at most.

| after a stop of 2 s, at 15,000 calls/s | open files | on time |
| --- | --- | --- |
| unbounded | 20,000 | under 6% until the run ended, 35 s later |
| **128 for each entry** | 10,800 | 99% again after 14 s |

`MaxConnsPerHost` would have been one line, but watches hold connections too, and could have shut calls out.

## What else it showed

The starved run's history took the checker over eight minutes, and [now takes ten seconds](../checking/checker.md).
`nice` for the nodes, to favour the generator, gave 99.66% between runs of 99.33 and 99.75 without.
