# Bounded writes from far away

## The problem

A bounded group's writes go to one owner, and a team is spread over a metro. A write paid the trip to the owner, then the owner's
trip to its quorum: 12 ms of radio, up to 12 to the owner, about 6 to the quorum and 2 of work. Team writes are 7% of calls, and in
the far town they were the least punctual kind: 63.6% on time, where all calls were 89.5%.

## Two designs, both built

**A feeder** answers a write near the writer, once it and a buddy have synced it. `experiments/feeder` is its best case: a feeder at
every entry, and none of the work that the 2 s bound would need.

**A short cut** keeps the one owner. The owner sends the entry an offer of the answer as soon as its own disk has the write. The
followers send their votes to the entry as well as to the owner, and the entry answers when it has counted a quorum. Four hops become
three, and a follower on the entry's side of the owner adds almost nothing to the trip.

One far metro, 35 node processes on an 8-core virtual machine, data in memory so that its shared disk stays out of it:
`replay commute --size town --players 33000 --rate 3000 --duration 60s`. Single runs, seeds 4 and 5.

| | team writes on time | their median without radio | first calls at a new cell | all calls | the checker |
| --- | --- | --- | --- | --- | --- |
| one owner | 94.69%, 94.14% | 10.5, 10.1 ms | 96.84%, 95.39% | 98.45%, 98.36% | passes |
| a feeder at every entry | 98.69%, 98.76% | 8.1, 7.9 ms | 98.40%, 97.92% | 98.74%, 98.98% | 170 and 140 of about 660 teams fail |
| **one owner and the short cut** | **98.98%, 99.29%** | 9.4, 8.3 ms | 99.12%, 99.08% | 99.41%, 99.57% | passes |

The machine's own pace differs between runs by more than the last two rows do, so read those as equal in time. The first row is a
little unfair, since placement already counted on the short cut. A pair from before it did, with 20,000 players and seed 3, gave
89.2% without and 95.3% with.

By the round trip from entry to owner, seed 4, median with radio:

| round trip | without | with |
| --- | --- | --- |
| none | 19.9 ms | 20.2 ms |
| 3 to 6 ms | 26.2 ms | 21.2 ms |
| 6 to 9 ms | 27.9 ms | 21.8 ms |
| 9 to 12 ms | 30.4 ms | 27.0 ms |

## Why the feeder loses

It gains nothing that we could measure, and it breaks promises. The checker found two `add`s that returned the same version, since a
feeder doesn't know the total, and reads that missed a write of nearly 4 s before. The second could be mended, but a read would then need
a fresh proof from every feeder, and one that is cut off would stop all reads of the group. The first can't. A team that wants
local writes and can do without these has a causal group.

We had thought the feeder the only way, and an offline model had put its gain at 0.08% of calls. That model gave a node's work no time, so
it missed that the writes from 3 to 9 ms away, which are most of the late ones, are late by only a millisecond or two.

## What the short cut costs

An offer and up to three votes, taken when the two round trips add up to 10 ms: about 160 offers and 450 votes a second at 3,000 calls,
among 30,000 messages. It serves every level, and reads too, whose votes say that no higher ballot was promised. It isn't taken while seats change, or for a result over 8 KiB.

The hard part was old disks. Whoever counts a vote must be able to tell the voter so after a restart, and a restarted node asks only
its fellow voters, not every entry. So the owner stores a *pledge* with the write, which is a claim on every seat, and keeps it until it has itself seen the
write commit. The claims for writes in flight wouldn't do: they lapse after 200 ms, and are handed over only if the owner has restarted.

The simulator then found a group stuck for good, once in 18,000 seeds. Two followers had restarted and taken a floor from a pledge, and the
owner's disk had then gone back to before the write, which nobody could notice. A floor now falls to its claimant's stamp when that answers a bid with a lower one.

Our first cure dropped the floor altogether, and a review found that this could lose an acknowledged write. A later pledge replaces an earlier; it could be
handed over unsynced and then lost in an honest crash, and the earlier write's floor went with it. The same review found that a vote for a follower's newest
stamp could be counted, by a later attempt, for a state that no pledge had covered. A vote now names exactly the stamp that was pledged.

## What is left

Beyond 12 ms to the owner a write is still late about one time in three. From another metro it always is.
