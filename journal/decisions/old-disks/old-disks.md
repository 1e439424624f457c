# Exposing an old copy of a disk

## The problem

Starting from an old copy of a node's folder must be as safe as starting from an empty one. The node can't tell, so its peers
must: each answer carries a count of syncs, and peers store it. Working through the cases before writing the code showed that
storing it "eventually" leaves three holes.

1. **The witness forgets.** B acknowledges, A replies and loses power before storing B's count, B comes back from a copy. A
   vouches for it, and B and C take over without the write.
2. **The owner is the one restored.** If A sends while it syncs, its message carries the count from *before* the write. A copy
   taken just then is indistinguishable from an honest crash, yet A was counted in the quorum.
3. **A vote still in flight.** A vouches for B's new run, and then counts an acknowledgement from B's old one.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Store counts lazily | none | Leaves all three |
| A restarted seat is suspect until its group is written | After a rolling restart every idle group needs all its voters | No: one more failure stops millions of groups |
| A former owner's seats are suspect | The same for a third of them | No |
| Followers list the groups accepted from an owner's unsynced turns, and hand the list back when it restarts | No extra sync; a floor stamp on seats, a list on disk, a new way to be stuck | Put off, and built later: [one sync](../consensus/one-sync.md) |
| The owner syncs, sends, and syncs its testimony before it replies | Three syncs in series where there was one; five where there were four, with five seats | **Chosen at first** |

The third hole is closed by a pass: each run that is vouched for gets a number, which its frames must carry.

We chose the option with no new state, and guessed that two more sync times would hardly show. They were the largest cause of late
calls in the town. That option is now the slow path, for the root and for changes of seats.

## What it doesn't cover

The testimony about a write is on the disks that took part in it. Two disks failing at once, one wiped and one rolled back, can
take the only witness with them. The promise is one disk at a time.

## Status looked well too soon

An old copy asks the peers that it remembers. The one that can expose it may be a later acquaintance, which spoke to it only in its
rotation: a minute or more in a large cluster. Until then `status` was healthy, an operator could take the next disk, and a group was left without a majority.

| option | cost | verdict |
| --- | --- | --- |
| A restarted node asks every member | 1,240 connections for a restart, and 1.5 million after a power cut | No |
| Faster rotation | Only shortens the window, and an idle node pays for ever | No |
| The restart is a setting in the root. A peer with testimony that hasn't been asked speaks first | One write to the root for each restart. 413 processes on one machine were healthy 6.3 s after all restarted | **Chosen** |

The node counts as under strength until its restart is published, a peer lists it as awaited until it asks, and `status` waits for all nodes
to have the same catalog. Our first version left out the last, and trusted a node to know that it was behind. It knows only if the node that asks is ahead.

A sweep then found the same in causal groups (seed 9508185 at a0ad184). A site lost its disk, its buddy left the pushing to it for 3 s, `status` was healthy, and the buddy's disk
took a saved write with it. Writes that are pending when the catalog changes are now pushed at once, and count as under strength until they commit.

## The witness wasn't always a voter

"A restarted node asks its group's other voters" assumes that whoever counted its vote is among the voters that it knows of. A change of seats
broke that in three ways, and each lost an acknowledged write to one old disk. Three million seeds had found none of them. We found the first by trying
to prove another change safe, the second in one of 20,000 takes of a random story written for the first, and the third by trying the proof again.

| the only witness was | rule now | what failed |
| --- | --- | --- |
| A learner that had taken over | It may bid, but has a voter win in its place. It is fed only once the owner's restamp has committed, or it could be ahead of every voter and block them | Forbidding its bid left 438 of 20,000 seeds stuck: the target of a lost handoff is often still a learner |
| A new seat that took over in a joint config which the old seats had never seen | It is sent that config only when a majority of the old seats holds it. A change of seats takes one more round trip | |
| A seat that was being dropped, took over and stayed, while the deposed owner went on to the next config | Dropped voters are asked too, until the change is settled | |

The random story catches the first within 250 takes, and neither of the others within 3,000. Each has a story of its own.

## A restart beside a destroyed node

The full-size run ended with one group that had no quorum. We can't say why, since its records are gone. The same faults in the simulator stop groups in four ways:

| the group had | outcome |
| --- | --- |
| Most of its seats on the destroyed machine | Lost. Placement knows domains, not machines |
| One destroyed seat and one restarted, of three | Stopped until the destroyed node is removed. It might be the only witness against the restarted disk, so this stays |
| The same among five, and the restarted seat was its owner or heir | Stopped, though three could vote. Fixed: that seat passes the group on |
| A restarted seat, and the destroyed one already replaced | The restarted seat stayed mute, so one more outage stopped the group. Fixed: a settled config needs only its own voters' word |

The second and third rows have [since changed](../outages/restarts.md): a clean stop, or a voter to spare, now lets the restarted seat vote.
