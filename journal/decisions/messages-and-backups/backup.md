# A backup is a list of exports

## The problem
A backup must be taken under load, and restore into a cluster of another shape.

## Options
Only the first was built.

| option | against it |
| --- | --- |
| list each function's groups and export each one through the public API | groups are saved at different moments |
| copy every node's store | tied to the old nodes; and a node that starts from an old copy is, by design, treated as empty |
| a consistent cut, with markers on the messages between groups | every group must take part, idle ones too, and an idle group is meant to cost nothing |

I chose the first. The platform promises order only within a group, so a backup that is exact within each group loses little. What it
first lost was exactly-once delivery of a message sent while the backup runs; see below.

## What the test found
The restore test repeats, in the new cluster, requests that the old one had applied. They ran twice: a group's archive left out
its request records. Archives then carried them, up to 12 MiB with the state. That limit was a mistake of its own: see
[archives in parts](archives-in-parts.md).

I also took it that deploying every version in order, under the same numbers, was enough for migrations. It wasn't, since no archive
said which version had written it: see [turning a cluster back](turning-back.md).

## Messages between groups
Letters are numbered for each pair, and an archive has the counts. A pair agrees if delivered ≤ received ≤ sent, and if not, the counts
say which of the two was saved too early. The test keeps seven traders going among twelve players during a backup, restores into another
city, calls off the open trades and counts the items.

| option | result |
| --- | --- |
| one export of each group | 57 oil and 89 wicks too many |
| export the earlier group again, and hold the outgoing letters of busy ones | never settled: 200 rounds, in both runs that I read |
| the same, but a held group takes no letters either | settles, and every item is there |
| keep delivered letters for a while | not built: it costs every letter storage, and doesn't help a receiver that is ahead |

I had expected outgoing holds to be enough. But new trades are born all the time and are never held, so each export of an inventory
showed a letter from yet another one, whose export showed a letter to another inventory.

Counts can differ for good, as when a letter is dropped because no method takes it. So a difference counts only while the group that
seems early was in fact saved before its peer.

Reading the restore turned up a second fault. An imported trade delivered its letters within a second, and the later import of the
inventory overwrote what they had done. A small restore ends before that, so the test passed without a fix until it slowed the
inventories' imports; then 853 oil and 373 wicks were missing. Restore now holds each group that has letters or timers until all are in.

## Deleted groups
A deleted group took its counts with it. One that had passed an item on, after its receiver was saved, left nothing to show that the receiver
was early. Reading for that showed a second loss, which needs no race: after a restore the name was free, its peers still held its counts, and
a new group of that name would have its first letters taken for repeats.

| option | against it |
| --- | --- |
| refuse deletions during a backup | only a mark in each of 1,024 shards would be exact, and a backup that dies must not leave them set |
| notice a deletion and start again | a game that deletes finished trades would never get a backup |
| **the directory keeps a deleted group's counts** | a few dozen bytes for each peer, for good; the name's tombstone is there for good already |

Only the last was built. A deleted group now takes part in the comparison like any other, and is restored as deleted.
`TestGroupsDeletedDuringABackupLoseNoMessage` deletes every finished trade while a backup runs, and counts the items.
