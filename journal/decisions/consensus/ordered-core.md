# The ordered core: no adoption, whole headers, and snapshots without a frozen view

## The problem

A group needs Paxos that costs nothing while idle, moves in one message, and streams a million request records. The starting
design had a candidate collect promises and adopt the highest state among them, and a delta apply on the previous stamp. Two
things worried us before any code ran. Adoption is a second snapshot path, pulled where the first is pushed. And an outage takes
over thousands of groups, each of which would leave the failed node one stamp behind, needing a snapshot of keys that it has.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| A candidate that is behind | fetch the best state; or lose, and ask the seat that is ahead to stand | Lose. It is a subset of the same Paxos, and leaves one transfer path. The price is an extra round when the heir lags |
| When the candidate promises | first, as in the usual order; or last, in the write that restamps | Last. It saves a sync, and a seat that is cut off can bid for ever without deposing anyone, so no pre-vote is needed |
| What a delta applies on | the previous stamp; or the *base*, the stamp of the last write that changed a key | The base. The header (about 200 bytes) then travels whole with every update. A seat that missed only takeovers catches up with one message |
| Snapshots | from a storage snapshot, then the log since; or from the live keys, each piece carrying the changes made to keys already sent | Live keys. Changes are blind puts and deletes, so the pieces add up to the state at which the last was cut. No snapshot is pinned, and nothing grows with the transfer's length |
| A group's keys | resident in memory; or read from the store as a function touches them | Read. Eviction drops only a header, and a call's cost follows what it touches |
| Timers | a heap; or one 25 ms tick over the groups with work | The tick. A call that needs a timer has missed 30 ms already |
| Ballot tie-break | the seat; or a random number of the run | The run. An old copy of a disk can't then repeat a ballot |

These were decided by reasoning, and only the chosen side was built.

## Takeover in one round

Built later, and dropped: it helps only reads, and loses writes with five seats. The heir gathers its promises before the call
instead ([takeover.md](../outages/takeover.md)).

## What we got wrong

- The first run of the node panicked at its first commit: one statement read a slice element and deleted from the slice.
- We thought that a seat which is behind would simply defer. It kept outbidding the seat that it had asked to stand; it now
  stays out for six round trips.
- Followers kept no tail at first in our plans. A large group's takeover then makes every other seat take a snapshot, so
  followers of large groups keep four seconds of steps. One second was too few: sites renew every two.
