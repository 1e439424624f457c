# A write waits for one sync, not three

## The problem

The far town on one 32-core machine was 89.5% on time (seed 7, 120 s). We had put that down to the machine. The rows of the report said otherwise:

| without radio | p50, ms | on time |
| --- | --- | --- |
| strict read: one round trip, no disk | 7.6 | 99.2% |
| strict write: the same round trip | 14.6 | 77.0% |

The 7 ms between them were three syncs in series, on a disk that was asked for 35,000 a second: the owner's, a follower's, and
the owner's again for its testimony. Two of the three existed only to expose [an old copy of a disk](../old-disks/old-disks.md).

## Options

| option | syncs in series | why not |
| --- | --- | --- |
| Store testimony lazily, and accept a window of a millisecond | 1 | A paused node's folder can be copied in exactly that window. It loses an acknowledged write |
| Tell a copied folder by its inodes | 1 | A snapshot of the volume keeps them, and so does copying files back in place |
| Condemn any disk that may have missed its last sync | 1 | That is every busy disk after a power cut |
| After a crash, compare all shared groups with each peer | 1 | A regional would scan a million seats for each of 400 edges |
| Drop only the first sync, or only the last | 2 | Each needs half of the code below, for half the gain |
| Replay the doubtful writes to the restarted seat | 1 | Every write is stored twice, and a seat that lags can't take them |
| **Claims and floors** | **1** | Chosen |

An honest crash just before a sync, and a copy made just before it, leave the same bytes. So no count can tell them apart, and the
answer has to be harmless in both cases. It can't be given for the whole disk, but it can for a group:

- With the sync that it makes anyway, each party stores a **claim**: "that seat may have been counted as holding this stamp". A follower
  claims the owner's seat, and the owner all seats of its writes in flight. A claim lapses once real testimony is stored.
- A node that vouches for a restarted peer hands it those claims. A seat that lacks the stamp takes it as a **floor**: it
  promises to no candidate below it, itself included, wakes its group, and counts as under strength until it has caught up.

The steady cost is about 60 bytes in a record that was being written anyway. Nothing is sent, and nothing is read, until a restart.

## Result

One far metro on an 8-core machine at 3,000 calls/s, seed 7, one run each. The second also has [lazy causal commits](../bounded-and-causal/causal-writes.md).

| | on time | syncs a second | CPU a call |
| --- | --- | --- | --- |
| three in series | 96.2% | 8,035 | 1,564 µs |
| one | 99.4% | 5,569 | 1,093 µs |

A run between these two, of the first change alone, gave 79.9%: the whole machine stalled for up to 0.8 s, generator included. We have logged stolen time since.

## What the simulator found

No wrong answer, and six ways to be stuck. The last took 465,000 seeds:

1. A candidate below its floor gave up before the answers came, so it never learnt who was ahead. It now waits for them.
2. A learner claimed a stamp. No candidate asks a learner, so nobody could ever reach that floor. Only voters claim.
3. The owner notes on its own disk whom it must tell of a lost seat, and then writes a header that forgets them. That header could now
   outrun the note. Anything that an owner keeps beside a write was silently relying on the first sync; this was the only such thing.
4. A floor is void once its claimant's disk is retired, and retiring a disk is a write to the root. So a floor on the root could outlive
   everything. The root makes no claims.
5. The claimant's own disk went back unnoticed, so nobody held the floor. A floor now falls to what its claimant still has. Our first cure dropped it
   instead, which could lose a write; [the independent check](../checking/independent-check.md) found that by reading, and it has a story.
6. A group was born again under a lower ballot than its floor's, and ran happily below it for ever. A seat now promises its floor's ballot.

## What it costs in availability

A floored seat needs its claimant, or another holder, until it has caught up: about three seconds after a restart. Before, it needed the
claimant only for its word. A second failure within those seconds now stalls the few groups that had a write in flight.
