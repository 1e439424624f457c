# Minted names

## The problem

Every call that created its group was late: 43 ms at the median in `commute`, and a quarter of a percent of all calls. The way to a regional is 20 ms, which
alone is more than the radio leaves. So no birth that asks the directory can be on time.

| first write at an edge, in the simulator's far city: three metros, 2 ms syncs, no radio | median | worst of 100 |
| --- | --- | --- |
| chosen name, and the first of its shard | 143 ms | 146 |
| chosen name | 48.9 | 50.8 |
| **minted name** | 12.0 | 14.2 |
| a later write, which is the floor | 10.5 | 13.0 |

A minted birth then took two syncs more than a write. [It now takes none](birth-in-one-sync.md).

I meant to cut a chosen name's birth to one round between metros, and found it there: 49 ms is 20 to the regional, 16 between metros and the write. The shard's
seats answer the entry directly.

## The design

The name holds the level and the first seats, and is signed with the cluster's key. The first entry is then a function of the name. Anyone may offer it to the directory or to the
seats, at any time, and it is the same group. [The protocol](../../../docs/internals/minted-names.md) has the rules.

| question | chosen | not chosen, on paper only |
| --- | --- | --- |
| What tells a minted name? | Its signature. Any other name is a chosen one, so old names, typing errors and restores need no rule | A reserved prefix breaks old names, and leaves a restored name with seats that don't exist |
| When does the group exist? | From its minting. A player pays then | From its first call: "absent" would need a quorum of seats and then the directory, and an old disk could still say it wrongly |
| Where is it recorded? | By its owner, afterwards, and by a roll call before a list | At minting: every spare name costs an entry for good, and minting crosses metros. But repair would cover unused names |

## What we got wrong

**Tombstones are not enough.** A name can call its first seats into being for ever. Let a group be born on two seats and move away, with the third cut off. The first loses its disk, and with it the only testimony about the
second and the only news for the third. Later the second goes back to an old copy. Those two then begin the group again, with one disk lost at a time. So an empty seat asks the directory, unless the name
was minted during its node's present run. The catalog's version in the name shows that with no clock. If the directory still lists the seat, it must also stay out of earlier configs. Each rule has a story that fails without it.

**The directory's answer was kept with the replica.** Four of the first 2,000 seeds or so stuck: a node short of memory evicted the seat before its next message, and asked again for ever.

**A name could be born with a quorum and no more.** An audit of a real cluster wiped one of a spare name's three disks, waited for health, used the name with a second node out, and wiped that one.
The cluster was unhealthy for good. Repair can't cover a name that no disk knows of, so an unused name now lapses once its seats could not outlast another loss. The simulator had missed it because its names were
used at once. The price is that a lost disk fails the first calls of the spare names that it is in, until clients renew them. ([A lapsed name is now born elsewhere.](lapsed-names.md))

## On real processes

`up --city far-9-dense`, and `replay commute --players 2000 --rate 1500 --duration 25s --outage-share 0 --seed N`, on four cores that other work shared. The nodes are the same; only the trades' names differ. One edge was still put out at times.

| seed | births | on time, chosen | on time, minted | median ms | strict writes on time, in the minted run | CPU a call in the nodes, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 96 | 0% | 94.8% | 43.5 to 21.0 | 98.1% | 937 to 1,006 |
| 2 | 88 | 0% | 89.8% | 43.0 to 22.5 | 97.7% | 945 to 1,046 |
| 3 | 86 | 0% | 100% | 42.6 to 19.5 | 98.5% | 902 to 987 |

That is short of 99%, on a machine where plain writes were too. Of the 14 late births, 7 met an outage, 6 queued and one had a cold route. The CPU rose by 7 to 11% in each pair. The likely cause, which I did not profile, is that every player
renews its spare names over HTTP at each change of cell, while few of them ever trade. An app can ask for names only when a trade is near.

## A restore goes home

A restore bore every group on the regional that took it. An archive now says where its owner stood, and the group is born under the nearest node within 5 km. A position outlasts a change of names. The limit keeps
another city's backup from piling up on one edge. A group that must be held before its import is still born at the regional.
