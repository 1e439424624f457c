# An edge that comes back as its neighbour goes out

## The problem

We expected an outage's cost to lie in its first 100 ms, and a crowd's in its elections. So we listed every call of both, with its path and its `Timing` (`experiments/outage-calls`).
Most late calls had another cause. A replay keeps one edge out at every moment, so each outage begins as the last ends, and now and then the two are neighbours.

| run | late calls | of those, in such outages |
| --- | --- | --- |
| `commute` on `far-18-dense-2ms`, 7,000 calls/s, 13 outages | 809 | over half, by eye |
| `flaky` on `far-6-dense-2ms`, 14,000 calls/s, 6 outages | 29,552 | about three quarters, in one outage |

The same hot cell went out again later in that second run, beside no lagging voter. Its standby then had 30% late for half a second, 13% for the next, and 2% from there on.

Two things went wrong together:

- **The edge that was back lagged for good.** Only an owner caught it up, and that owner was now out. Its bids were lost and passed on, which took 40 to 50 ms, and the groups stayed a hop away.
- **Its clients avoided it for 1.5 s, and heard of the end over another second,** though their other entry was out. Both cells used third entries, where few groups have a voter. Many learnt of the outage only from a hedge.

## Options

| | against it |
| --- | --- |
| A voter that is ahead elects all those groups | Two rounds for each, called or not, and every later call is forwarded |
| A voter that may lag passes its calls on at once | About 27.5 ms by arithmetic, so a hiccup makes it late. As a voter it still lags |
| A refusal brings the candidate the state | The same 27.5 ms for each first call |
| **A follower passes the state on, unasked** | A change to the protocol, which [we had thought impossible](calls-at-the-standby.md#not-built) |

Only the last was built. To Paxos it is a message of the owner's that took a longer way. The follower asks first, in 60 bytes, since it doesn't know what the other holds.
The sender is the last edge in the order of succession, as the first has the outage's calls. The regional would have spared the edges altogether, but it lacks the last 100 ms of writes, and reaches its verdict 100 ms later.

An edge is also no longer avoided if its standby is out, or if it is the standby of one that is. It tells the sockets that follow both nodes first.

## What makes it safe

The model of the step functions passes with states passed on at any time. The harm lies in the rules for disks, and we found both cases by argument. Each has a story that loses a write under its mutant.

- A voter may accept a bid on promises that no disk but its own has a record of. If it passed that state on, and then lost its disk, the state would outlive the promises.
- A survey does without one voter's answer because "a holder of a write is a witness of its owner". A holder at second hand isn't. It is a witness of the sender, which is as good.

Of 2,900 seeds from five ranges none failed, and they passed on 325 states.

## Figures

Real processes on 14 cores, with data in memory. The host stole 8% of the machine in both runs, and half of the calls were listed. Seed 3, which was tuned on, has two such outages among eight.

| late calls, of 131,000 | before | after |
| --- | --- | --- |
| the first 100 ms, in all cells | 122 | 128 |
| later, in the cell that is out | 62 | 24 |
| later, where the owner is out | 116 | 6 |
| later, in the cell that is back | 88 | 3 |
| later, elsewhere | 108 | 42 |
| all | 496 | 203 |

## Wrong guesses

- **A node that wakes knows who is out.** A paused edge still took the last outage's node to be down. It called its clients back for that, and sent that node's clients away too: 7,000 calls a second while it was catching up. A verdict from before a node's own absence now counts only once it has outlasted a fresh probe.
