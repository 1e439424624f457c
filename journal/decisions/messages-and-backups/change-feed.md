# A change feed: a backlog in each group, and logs on the regionals

## The problem

To fill a database, a game had each method send its changes to an outbox group, which a worker emptied. That took a write's CPU from 0.4 to 1.0 ms, stopped a busy group once its messages backed up,
and had only what the code remembered to send. A bug's writes, which are the ones that need repair, were missing.

A group has no log to follow. A follower skips versions, and holds writes that never commit. So a change that must get out has to be part of the state.

## Where the changes go

| design | verdict |
| --- | --- |
| A message for each write, to a group that keeps the log | Exactly once, but that takes a receipt for each sender, and two more replicated writes for each change of a quiet group. Batches of messages don't help: they are of one sender. Not built |
| Each group keeps its history, and readers ask the groups | A reader can't find the few that have changed among 20 million, and a slow one fills the edges. Not built |
| Regionals post to the studio's endpoint | Nothing to read again after a bug in the reader, and its outage backs up into the edges. Not built |
| A log for each regional, which its own edges fill | The largest batches, but a group that moves is then in two logs, and the reader must put it in order. Not built |
| **A backlog in each group; owners ship many groups' changes at once to one of 16 logs, picked by the group's name** | Chosen |

A log is an ordinary system group, so it needs no new kind of message, and has replication, repair and takeovers already. It stores each batch unread, under one key.
It doesn't drop repeats, which would take a key for each group and a write of it for each change. A reader does that with a unique index.

By arithmetic, if all 300,000 writes a second of the full city were of one function, and took 200 bytes, each log would take 3,000 batches a second of six changes, and 3.8 MB/s. Its 256 MiB would last 70 s.
At a tenth of that it is 12 minutes. So the feed was a buffer, and the history the reader's; [it can now keep hours](complete-feeds.md). That size has not been run. If the batches prove too small, a regional could join those of its edges, as it does for the directory.

## What keeps it cheap

- A shipped change is dropped by the group's next write. An empty backlog starts again at place 0, so a quiet group overwrites one key, and deletes none.
- The backlog's bounds are in the header, behind a flag. They took a replica from 512 to 528 bytes, which Go would have rounded to 576 for every group. `Header.Former` became a pointer to pay for them.
- A group must wake in case its owner dies with changes. Each write puts that off, so only one that is followed by five quiet minutes pays for a second write.
  The first choice was one minute. But of writes that come at random once a minute, 37% would then pay, against 0.7%. To keep the lag after a restart short, a node notes when it last shipped, and looks for the groups that it wrote about then.

`tagalong bench feed` gives [the figures](../../../docs/costs.md#a-feed). A first version of it, with three turns of 10 s, gave 17% more CPU in one run at 4,000 writes a second and 36% in another under the profiler: the machine's speed drifted by more than the difference.
Eight short turns are steadier. In the profile, recording a change is about 1.5% of a write, and making a reader's JSON 2%. Most of the rest is on the regionals, which are nearly idle otherwise, and wake for each batch and each of a reader's polls. [A closer profile](cost-of-a-feed.md) found more.

On `far-6`, with one log filled past its 256 MiB at 6 MB/s, each regional killed in turn and one wiped, a reader that kept up had every one of about 18,000 acknowledged writes, with no gap. Its lag was 0.51 s at p99 when calm, and 1.7 s at worst.

## Gaps and copies

A header's flag says that the feed has the group's whole story. A write that isn't reported clears it, because the backlog is full or the function has opted out. The next that can be reported first gives the keys as they were, under the version before it, which no change has used.
The same copy serves an import, and a group that is older than its feed. A large one goes in parts of 256 KiB, between the group's writes, and each part takes a version. With one version for all parts, a repeat of the first, which clears the keys, could not be told from a new part.

A log's positions count bytes, from a number taken from the clock. A reader has missed something just when no batch begins at its position. That one rule covers trimming by size, expiry, and a cursor from the cluster that a backup was made of.

## What went wrong

- The owner first kept "shipped up to this version" with the resident replica, and asked that replica what had committed. On a node that was short of memory the group was evicted between any two looks, so it never shipped: 14 of the first 75 seeds stuck.
  The same node would never have dropped a change either. Both versions now live beside the replicas.
- "Shipped" was first the committed version, and not that of the last change in the batch. After an overflow, that would have counted the copy as shipped before it was made.

## Patches

`patch` replaces all keys, and doesn't merge. A dump that is put back must also remove the keys that a bug has added, and `--if-version` shows that the operator has seen them all.
It runs no code, since the code may be what is broken. For that reason it can't migrate, and refuses keys from the other side of a migration.
