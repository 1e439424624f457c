# Electing a group when it is called

## The problem

[Elections in advance](takeover.md) made the first call at an heir as quick as any other, but the heir elected every group that the failed edge held,
and gave each idle one back. An outage of a few seconds calls about one in twenty. On real machines half of a busy cell's calls were late during
its outage, and with 50,000 groups an edge the whole district fell to 95.6 to 98.8%.

Leaving the elections out, with two rounds on demand, had been tried and was worse: a call has no room for a second round.

## Options

| the heir | work follows | first call, beyond a usual one |
| --- | --- | --- |
| elects every group in advance | groups held | nothing, once it has reached that group |
| elects on demand, then writes | groups called | a round trip and two syncs |
| bids: the write rides on the prepare, and voters tell each other their synced promises | groups called | a one-way delay and a sync |
| **bids, and the promises don't wait for a sync** | groups called | a one-way delay |
| fences the failed node once, for all of its groups | groups called | about a sync. Not built: three more stored records, and work for every write |

The earlier "takeover in one round" lost a write because a voter stored the candidate's state on receipt. In a bid it holds the update in memory until it
has seen a quorum's promises, and then handles it as any other update. [The rules](../../../docs/internals/protocol.md#an-election-that-carries-a-call) are few for that reason.

The call runs through the owner's usual code, with the candidate's header swapped for that of the new ballot, and `Write` and `Read` caught. A prototype had its
own copy of that code for plain writes. This way reads, repeats, refusals and migrations ride too, and nothing is written twice.

## Figures

All but the last table are from the simulator, which has no queues for CPU: `go test ./internal/tools/sim/outages -run none -bench Outage -benchtime 1x`.
"In advance" is commit d592429, and "two syncs" is ba0dc12.

What an outage and its return add to the same calls, in a far metro of 12 edges:

| groups held, called | in advance: messages | syncs | keys read | now: messages | syncs | keys read |
| --- | --- | --- | --- | --- | --- | --- |
| 500, 100 | 5,189 | 540 | 757 | 1,761 | 440 | 248 |
| 5,000, 100 | 45,708 | 1,093 | 5,263 | 1,780 | 458 | 261 |
| 20,000, 100 | 180,653 | 2,958 | 20,253 | 1,751 | 439 | 230 |
| 5,000, 1,000 | 52,712 | 6,677 | 7,927 | 18,712 | 6,639 | 2,920 |
| 5,000, 5,000 | 85,468 | 19,457 | 20,008 | 94,708 | 22,336 | 15,003 |

So it loses, by a tenth, only if every group is called. Half of the 18 messages for a called group are its way back.

A write at the standby, in ms without radio, median and p99:

| | in advance | two syncs | now | a second call |
| --- | --- | --- | --- | --- |
| 32 edges, idle disks with syncs of up to 1 ms | 8.5, 10.4 | 12.7, 14.8 | 12.2, 14.2 | 8.5, 10.6 |
| 12 edges, 1,000 calls/s on disks with syncs of 2 ms | 13.8, 15.4 | 17.5, 19.2 | 14.1, 15.5 | 13.8, 15.3 |

An edge that has a seat now bids for the calls that enter there. Passing them to the heir took 18.4 ms where its own bid took 12.6.

Real processes: `flaky --outages busiest --players 30000 --rate 1500 --duration 75s` on `far-12-dense`, about 12,000 groups an edge. The two builds ran side by side on a
32-core machine with other work, so only a row's halves compare. The bid still had two syncs.

| load on the machine | in advance: on time | in the cell that is out | takeovers | messages a call | bid: on time | in that cell | takeovers | messages a call |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80 to 130 | 93.69% | 84.5% | 92,316 | 19.3 | 94.56% | 84.7% | 5,168 | 13.3 |
| 40 to 115 | 99.53% | 96.5% | 103,546 | 20.7 | 99.52% | 95.9% | 8,668 | 13.4 |

At this size that is a third fewer messages and 4 to 6% less CPU, and no gain in time. `failover`, with 24 groups, went from 127 ms to 126: it measures
[the verdict](failure-detection.md). On 35 real machines, with two syncs, the calls of a cell that was out were 89.1% on time, against 93.8% with elections in advance,
and nearly all the late ones were first calls. The early promises were made for that. Side by side on `far-9-dense-2ms` (8,000 players, 1,500 calls/s, 62 s, a load of 60) they took such a cell
from 84.0% to 90.6%, while all calls were 96.3 and 96.7%. A second run on the real machines settled nothing: with other changes in it too, all calls fell to 95.9% and that cell's to 83.1%, with 601 verdicts and mostly queueing to blame.
So the bid has yet to be shown to beat elections in advance on time, as it does on work. We have no run at 50,000 groups an edge.

## Wrong guesses

- **Two syncs in series are cheap.** The simulator's idle disks said half a millisecond. A busy disk is always syncing, so each costs the rest of the one in flight and then its
  own. With real processes and syncs of 2 ms, 69% of first calls were late, and the cell did worse than with elections in advance. The cure was already there: a write doesn't
  wait for testimony because a claim stands in for it, and a claim can stand in for a promise's sync in the same way.
- **Claims are then enough.** A winner that fed the other seats at once could leave a state on one of them, with the only claims on its own disk. Two crashes and that disk's loss then lose a write.
  We found this by argument. The story shows it in its first take, and 100,000 random schedules of a small model never did.
- **A voter that was slow once should be passed over.** With the owner out, the only other is the regional, and a fifth of first calls took 40 ms for it. It now counts as a few milliseconds farther.
- **A voter's claim on the candidate can end with the winner's next update.** Claims lapse by marks, in batches, and the winner usually sends no next update. So the candidate names a mark some 512 syncs ahead, and keeps to it.
- **Every voter has the last write.** Those outside the nearest quorum get it at leisure, so an outage leaves them behind in the busiest groups. Falling back to a plain election made those calls wait for the regional.
- **Only calls need an owner.** Timers would have been 3 s late in every outage. While a node is down, the heir now reads that far ahead in its wake index. And an entry far from a failed
  owner heard nothing of it, so a watch there ended after 6.5 s where a call took 0.28. It now asks the owner's watchers to warn it.

## Evidence

Each rule has a story that loses a write, or shows a stale read, without it. Random faults are weak here. With synced promises, 1,500 takes that crowd rival bids, crashes and an old disk into a few
round trips caught three of seven mutants, and none of those about syncs and old disks.

The version with synced promises passed 23,000 seeds and 32,000 such takes. The one with early promises passed 31,000 takes, a million schedules of a small model of seven nodes,
and all but one of 42,500 seeds. That one had no takeover in it: a write that had been forgotten was repeated after its method became a read.

## What is left

- Every first call pays the extra delay, for the whole outage, and so does each group's first call after its owner restarts.
- A causal group, and a group of the directory, still takes two rounds.
- A candidate that missed the last write passes the call to a voter that has it, and a voter that missed it needs a snapshot first. Each costs about one more round trip.
- The fence would save the remaining one-way delay. It is worth building if first calls stay late on real machines.
