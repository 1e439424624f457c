# A slow edge sends its clients next door

## The problem

In a whole metro on virtual machines, hosts took 20 to 40% of some edges' time. Their cells were 5 to 30% on time for a minute, and nothing went round them, since they were never silent.
Other edges had more calls than their loop could take, among them the standby of a hot cell that was out. [Shedding groups](../placement/pressure.md) doesn't help either kind: the calls still enter there, and then go one hop further.

## Options

| | against it |
| --- | --- |
| Clients time their entries, and choose | A phone makes a call every few seconds, over a radio that is noisier than the edge |
| The edge says that it is cut off. Old clients would obey | All or nothing for a socket, and a game server's socket has thousands of players. It also voids the edge's word on its neighbours |
| A cell's players have several standbys, by hash | Each group's heir must match its player's, so a node has more partners and smaller batches, all the time. It does nothing for a hot or starved edge that is up |
| **The edge names a share, and each client draws a lot** | A new record, which older clients skip |

One mechanism then serves all three cases. A standby that is swamped passes guests on to their third entry, which usually has a seat, and so takes their groups itself.

An edge has two reasons to divert. If its calls queue and its neighbours' don't, the share rises by a tenth every 200 ms until they stop. If over 10% of its answers are late, and under 2% of its standby's, all its own clients go.
Peers tell it that share. It can't see its own network stall, and once its clients have left it has no calls to judge by, but it is still a voter.

## Measured

`BenchmarkDistrict` on `far-18-dense-2ms`, six seeds of 20 s, with the time to react included. Late calls of the whole city, in percent:

| | no diverting | groups follow by handoff | **by a bid** |
| --- | --- | --- | --- |
| two edges starved | 1.83 | 1.05 | 0.77 |
| the same, strict writes only | 2.40 | 2.08 | 1.32 |
| one hot cell | 1.58 | | 0.77 |
| a hot cell out, beside a hot standby | 4.38 | | 3.45 |
| that cell's own calls | 11.0 | | 10.5 |

A handoff needs the slow node to run the first call, and most groups are called only now and then. A bid needs nothing of it. The last row is a miss, which we have not traced. Those outages last only 3 s.
These figures are from before the brakes below, which make it react about two seconds later.

On real processes one of nine edges was stopped for 45% of its time (`experiments/slow-peers`). The city went from 98.34% on time to 99.36% on one seed, and from 93.61% to 97.91% on another, where that edge was the busiest.
Those gains include [the spare's](slow-peers.md). On real machines a hot cell that had collapsed to 81% kept 97.8%, and in a whole metro no edge collapsed any more. But that metro was no more punctual than before.

## What failed

- **Diverting at 1.5% of late answers.** On merely noisy hosts that made strict writes worse, 1.9% late against 1.3, and edges near the bar came and went. The hop costs what it saves. So only a starved edge diverts.
- **Believing the kindest peer.** A starved edge was the only one with work for its twin, found it late, and the twin began to divert. A peer's word now counts only if it is three times its own tardiness.
- **Comparing with the neighbours' strain of the last second.** When a whole city is overloaded at once, each edge knows of its own queue first, and all diverted, with 1,200 takeovers. Frames now carry the last 200 ms, and an edge waits two such periods.
  Full turns then passed for stalls, and cost a fifth of the calls in time. That rule now needs room at the neighbours too.
- **A long memory.** The first real run had 55 changes on 32 edges, and four times the moves and takeovers. Most began during seeding, which keeps an edge as busy as it can, and lasted into the game.
  A bulk load now diverts nobody, appraisals cover two seconds, and the share falls quickly once the work has. No group moves for a diversion of under 1.5 s.
- **Handing back any group whose caller enters at an edge that has lately diverted.** In a noisy metro most had, and players flicker between cells. Moves doubled to 314,000, and 24,000 were reversed; we take this rule to be the cause.
  Now only a group that was taken from an edge goes back to it, and a diversion of a quarter or less moves none.
- **A standby that is only three times better.** Where the median machine is 7% late, 145 of 400 edges diverted for stalls at some time. The standby must now be well.

## With and without, on real machines

Twenty machines, 100 dense edges and 50,000 calls a second, for 40 s. Each figure is one run, and "without" is the same build with diverting switched off.

| build | on time: with | without | moves | takeovers | CPU a call, µs |
| --- | --- | --- | --- | --- | --- |
| 97c7b90, before the last two mendings above | 91.6% | **94.8%** | 35,000 and 18,000 | 41,000 and 27,000 | 752 and 702 |
| ef7bc86, after them | **94.4%** | 93.5% | alike | | alike |

In the first round the four machines around the hot cell fell from 90, 95, 53 and 96% to 76, 80, 63 and 83, and a starved one from 92 to 71. We were ready to take it out.
In the second, 12 of 16 machines' players did better with it, and we kept it. That margin is no larger than the difference between the two runs without it, so the gain is likely and not proven.
A machine that lost 45% of its time was 29 to 30% on time either way.

## What is left

Plain HTTP callers hear no notice. A generator that shares a starved machine with its edge is still late. A starved edge keeps most of its seats, though it gets no new ones, and a spare is asked beside it. It is [now left sooner](a-slow-box.md).
