# Takeover by promises alone, and the way back

This design was replaced by [elections on demand](bids.md). It is in commit d592429.

## The problem

With 2% of edges out, the 0.1% of calls that may be late is gone if an outage costs its cell 400 ms. We listed every call of a
`flaky` run by the time since an outage began or ended (`experiments/takeover`). Real figures here are single runs of one far metro,
35 processes on an 8-core VM, with 20,000 players and 1,500 calls/s, on seed 3, which was tuned on. Other speed work landed between
them. A run in which the VM lost a fifth of its time to its host had eight times the late calls; it and two like it are left out.

`steady` had 56 late calls in 75,000, and `flaky` 391. Only 78 of those were in the cell that was out. 153 came from *other* cells in
the quarter second after one outage ended and the next began, so our own reaction was the largest cause:

- every node that shared a seat with the failed one scanned its disk;
- a takeover wrote to all five seats, with 14 messages, though most groups got no call;
- every player of the cell attached to a third entry, and announced all its groups when the edge was back.

And groups stayed at the heir, so each later call paid a hop: a write took 22.9 ms at the median for ever after, against 20.6.

## Options

The first call at the heir, once the owner is known to be out. Simulated time, without radio, median of 21.

| the heir | 3 seats, near: read | write | 5 seats, far: read | write |
| --- | --- | --- | --- | --- |
| waits for a call, and takes two rounds | 23.7 ms | 23.7 | 15.6 | 15.6 |
| waits, and sends its restamp with its prepares ("one round") | 13.4 | 24.2 | 8.9, unsafe | 15.8, unsafe |
| has taken the group over and written to it | 11.6 | 12.1 | 7.5 | 7.8 |
| **has only gathered the promises** | 12.1 | 12.1 | 8.1 | 8.1 |

**Takeover in one round helps only reads.** The candidate may not store its restamp before a seat has installed it, so it can't run
a write first, and the write takes the second round anyway. With three seats, 4,000 seeds gave no wrong answer; one was stuck on a
fault in the root's floors that the variant didn't cause. With five, one seed of the same 4,000 lost a write, and a story shows how:
a write rests on the owner and two seats, a stale candidate installs its restamp on the one other stale seat, and that seat's
higher stamp wins the next takeover.

On the real metro, 80 s with outages of 3 to 6 s, all at one commit:

| the heir | on time | personal strict | late in the cell that is out, of 3,774 | of 21,000 in cells that are back | a write there, median |
| --- | --- | --- | --- | --- | --- |
| waits for a call | 99.02% | 98.12% | 885 | 61 | |
| writes to every group, and keeps it | 99.74% | 99.68% | 150 | 53 | 21.6 ms |
| **gathers promises, and gives back** | 99.78% | 99.72% | 126 | 32 | 19.8 ms |

All three had the cheaper scan and client. The last two differ by little more than two runs do, and we could measure no saving of
CPU: the way back costs what the way out saves. We chose the last for the hop, which otherwise spreads to every cell in time.

## The design

The heir asks the nearest quorum for promises and stops. It is then *elected*: a winner who is slow to write, so Paxos needs no new
rule. Its restamp rides on the first call. Its own promise is on disk by then, so that call takes one sync like any other.

When the owner is back, the heir asks it to stand for the idle groups in the same way. They were never written, and show no move.
A group that was called goes back by a handoff at its next use from the owner's cell, once for each outage.

Only a node that finds inherited groups among its 4,096 latest, or is called for one, scans its disk. The scan goes in order of name.
That happens to put the game's inventories before its rarely called groups; other names would be served later, by up to a second or two on a busy edge.

We thought of one promise for all of a node's groups, which would need no work for each. It needs stored fences, a comparison of
stamps by digest and a way to lift them, and was not built.

## Outages that overlap

Only the heir stands, and only for an owner that it knows of. An edge that came back just as its heir went out still took its groups for its own, so nobody stood.
Its first call was outranked by a ballot whose owner was down, and it then deferred to a seat that had no mind to stand.

We scripted up to five departures and returns of the first three seats, with or without a wait or a write between them, and timed the next write
(`experiments/takeover/overlaps.patch`; simulated far city, without radio). That showed a whole kind: a seat had missed an election.

| then out | scripts | first calls that were slow, before | the slowest | after | the slowest |
| --- | --- | --- | --- | --- | --- |
| at most one edge; slow is over 18 ms | 1,721 | 108 | 249 ms | 2 | 51 ms |
| two edges; slow is over 27 ms | 393 | 68 | 330 ms | 1 | 31 ms |

| what had happened | rule now |
| --- | --- |
| The winner went out before it could tell the seat that was back | For 5 s after a node's return, each seat whose owner is down tells it so if it is the heir. It still stands only on its own verdict |
| The heir was out while another was elected | A winner lists the group under every seat that is down. On its return that seat gets the group if it is ahead in line, and is told if it is next |
| The owner came back during the election | A winner that sees a better seat up gives the group to it at once |
| The heir was behind, and drew the regional to stand for it | The nearest seat that is ahead is asked first |
| The third in line had no testimony about the heir, and so ignored the verdict on it | It looks at its busiest seats after any verdict. In a town most neighbours have testimony, so this flatters the second row |

We did not have the next in line stand instead of telling the heir: the heir often does know, and the two would outbid each other.
The two slow calls of the first row need three outages and a write. With two of four edges out a call still takes 22 ms, which is the trip to the regional and nothing else;
only [other seats](../placement/replica-menu.md#two-edges-out-at-once) mend that.

## Wrong guesses

- **The first call can afford three syncs.** So began every ballot. But after an outage every group at the returned edge is elected,
  and a rarely called one would have paid them at many of its calls.
- **More at once is better.** With 64 elections at once, 187 calls were late in the cell and 130 elsewhere; with 256, 193 and 169. It is 128.
- **The nearest quorum is enough.** An heir outside it never heard that the owner was elected again. At the next outage it led with its
  old ballot, was refused and stood aside, and first calls took 180 to 260 ms. The next in line is now always asked.
- **Only strict groups need an heir.** The standby had no site for its neighbour's causal groups, so each one's first call there was
  late. An edge now lists its sites to its standby, which opens them at the verdict.
- **The order of a return, unproven.** One town run had 779 strict calls late on a cold route in the ten seconds after an edge came back.
  The heir then caught up the seats where that edge only follows before it gave any group back, so we reversed the order. A metro with its
  busiest edge out twice for 10 s did not show the fault either way: 3 and 6 of 9,100 calls after the return were rerouted.

## What is left

Fourteen outages of 3 to 4 s, with calm between, left 183 of 120,700 calls late (99.85% on time):

| calls | late | of |
| --- | --- | --- |
| in the cell that is out, in its first 250 ms | 138 | 338 |
| there, afterwards | 2 | 3,722 |
| in cells that are back | 22 | 28,962 |
| elsewhere | 21 | 87,687 |

So it is [the verdict](failure-detection.md) that costs now. All of these together are what 150 ms of each outage would be, or 0.036% when 2% of edges are
out for 8.5 s. With two of the 32 edges always out, `commute` was 98.6% on time. Its largest causes were cells that had lost two of their four
near seats, both buddies, or entry and standby together. A given pair is out a ninth as often in the town.

## A promise that comes after the bid is lost

One simulator seed, after tens of thousands that passed, stayed stuck. An owner that was cut off from both followers kept offering the group to a learner. Each of the learner's bids was refused by two seats at once, and
accepted by a third, whose promise needed a sync and so came last. By then the learner had concluded that it had disturbed nobody, and asked no one to take over, while the third seat refused the working owner for its sake.

Treating every unanswered seat as disturbed would have had a lost bid start needless takeovers. The late promise now does what an early one would have: the loser passes the group to a seat that is ahead.
