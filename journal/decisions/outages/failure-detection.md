# Verdicts, eager takeovers, and the storm that they started

## Why take over groups that nobody is calling

With 2% of edges out, 2% of calls find their owner out. Most groups get one call or none during an outage, so nearly each of
those would pay for a takeover: two rounds more than the 18 ms allow. A town edge owns about 5,000 groups, and takeovers that
share frames and syncs are cheap, so the heir takes all of them at once, the resident ones first.

To find them it scans its seats and compares the first four bytes. An index by peer would cost each move several writes on every
seat. At first it wrote to each group and kept it. It now only gathers promises, and gives the groups back ([takeover.md](takeover.md)).
A node that returns is routed round for 1.5 s.

## The storm

The first town run never finished seeding. It slowed from 5,200 births a second to none at 309,000 groups, and two minutes after
the load had stopped the machines were still 85% busy, with up to 14,000 calls in flight on nodes that had no clients.

A profile of the stuck nodes showed a loop with three parts:

| part | share of a stuck node's CPU | fix |
| --- | --- | --- |
| Each verdict, and each return, walked all resident groups. With 100,000 of them that took long enough to cause the next verdict | 24 to 25% | Look at the 4,096 most recent; keep a list by peer of the seats that were skipped |
| Every seat with an unpublished config asked the directory every 3 s, and every slow call asked it too | the calls in flight | At most 128 and 32 at once |
| The clock was read with a system call for each group on each tick | 16% | Read it once for each arrival |

Under those lay a wrong guess: that measured lateness would be enough to keep verdicts honest. It decayed in a second and
ignored answers later than 700 ms, so a machine that stalled in bursts was judged afresh each time. A verdict that is reversed
within 600 ms now adds to the node's patience for some ten seconds, each verdict adds to the patience with that peer, and all
background work shrinks as patience grows. The same run then seeded all 500,000 groups.

## Speed of the verdict

At first a watcher waited 62 ms plus the slack, each neighbour waited its own patience plus the slack again, and the verdict
came at the next tick. `tagalong replay failover` measured 312 ms at the median on a busy machine, of which the takeover was 12.
Neighbours now wait half as long when a watcher has waited first, and the node wakes for the verdict itself.

Two faults remained, found by logging each slow call's attempts. A watcher that happened to be probing already never warned the
neighbours, so some outages took them up to ten seconds to notice. And a node coming out of a pause answered its old pings, which
raised everyone's slack to 250 ms just in time for the next outage. With those fixed, `failover` gives 105 ms at the median and
129 at worst.

Later, on one far metro, the first verdict came 47 to 95 ms after the outage and the median node's 14 to 35 ms after that. Beating to
both watchers at every tick, with 40 ms of silence in place of 65, moved the median node's from 93 to 80 ms (the mean of 14 outages).
That is 0.003% of calls, for up to twice the beats, and a stall of 55 ms would be an outage. Neither gave a takeover in `steady` with
the machine 70% busy. We kept the slower, and later gave busy edges [a pulse](quick-verdicts.md).

## The weakest link was not the watcher

Three saturated nodes, with turns of 60 to 100 ms, took over 473 and 958 groups in two runs. A watcher bears 65 ms of silence, but a
routine probe gave its verdict after 20. A probe now waits as long as a watcher unless one has warned, and a peer whose frames report
strain gets four times that on top. The same runs then had 2 takeovers and 1, though other work had landed between the builds.

## How fast to take over

When a takeover wrote to every seat:

| takeovers at once | on time, machine A | machine B |
| --- | --- | --- |
| 192 | 98.04% | 98.95% |
| 32 | 98.80% | 99.31% |

One far metro at 3,750 calls/s for a minute, each binary on each machine. We had sized the window to finish soon. But the burst
lands on all five seats' nodes, and the busy groups come first anyway.
