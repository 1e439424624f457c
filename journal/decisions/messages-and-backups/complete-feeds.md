# A feed that loses nothing silently, and keeps hours

## The problem

A reader that was away [missed changes](../../bugs/messages/absent-reader-misses-changes.md). It was told by a flag in a 200, which a program can overlook, and the example's own reader only logged it.
Nor was there much time to come back: a feed kept 4 GiB, in 16 groups of 256 MiB.

| at 200 bytes a change | 100,000 writes a second | 300,000 |
| --- | --- | --- |
| Into the feed | 20 MB/s | 60 MB/s |
| Into each shard | 1.25 MB/s | 3.75 MB/s |
| 4 GiB last | 215 s | 72 s |
| Six hours take | 400 GiB | 1.2 TiB |
| With three copies, on each of 40 regionals | 30 GiB | 90 GiB |
| In volumes of 128 MiB | 3,200 | 9,700 |

The disks can hold hours. One group can't: a shard of 25 GiB would be copied whole at each repair, and 16 shards would fill some regionals and leave others empty.

## Where older changes go

| design | verdict |
| --- | --- |
| Larger shards, or more of them | Larger ones are slow to repair. More would make batches smaller, and change which shard has a group, so no cursor would carry over. Not built |
| A chain of shards, of which edges write to the newest | Each change is written once. But 1,200 edges must find a new group every 100 s for each shard, and the newest must know what the others hold. Edges of the last release couldn't. Not built |
| Files on the regionals, outside any group | They would need their own replication, repair and checksums. Not built |
| **The shard stays as it is, and its owner moves old batches to *volumes*** | Chosen |

A volume is an ordinary system group, whose name picks its regionals. Edges know nothing of it, positions and cursors are unchanged, and a feed with the default room has none.
The price is that an old change is written twice. The second time it is one of a chunk of 128 KiB, and not of a small batch, and chunks are compressed again.

A shard begins to move batches at half of its 256 MiB, a step of 1 MiB at a time. The other half is for while a volume is out of reach: at three quarters it tries another, and when it is full it refuses.
No step holds more than that megabyte, or one batch, in memory. The shard's list of volumes takes about 15 bytes for each.

Emptied volumes are used again. A deleted name stays in the directory, and at 500 volumes an hour that would be four million entries a year.

## Readers that miss nothing

Finite disks leave two choices: drop changes, or refuse writes. The function now makes it, by naming readers.

- **Readers are named in the code**, so they hold from the first write. A reader that registered itself would miss what came before, and a typing slip would block the game.
- **Retention and dropping are the operator's**, and need no deploy. A dropped reader doesn't come back by reading, or a slow one would fill the feed again.
- **An acknowledgement is its own request.** A read that acknowledged its cursor would save one, but be a write to 16 groups ten times a second.
- **A new reader holds only the newest quarter of the room.** A recent feed is usually full, so one that held all would stop the feed at the deploy.
- **A shard stores its policy**, with the catalog's version. An owner that has yet to hear of a larger room then drops nothing by the old one.
- **A full shard is offered one change every 3 s.** Each edge would otherwise send it 512 KiB every 400 ms for as long as the reader was away.

The back-pressure was there already: a group keeps what its shard hasn't taken. It now refuses writes at 16 MiB, where it dropped them. So a quiet player is never refused, and only a busy group is.
Deletes, imports, migrations and a cut-off site's writes are taken beyond that limit, since each is bounded by itself and none can be asked to come again.

`.Feed()` keeps its meaning, so that no program breaks. The other has a name of its own.

## Gaps

Any gap is a 410 until the request accepts it. That includes a new reader with no cursor, who would otherwise take a replay of what is left for a group's whole story.
A group that has overflowed or been recovered, or was written while its complete feed was off, marks its next change, and that stops the reader too. Any complete version since the group's last write counts: at first only the last writer's did, and a tester passed that by making a recent feed complete and then turning it off.
One that the feed has never followed doesn't: every old group would, when a feed is first turned on. Nor does one whose recent feed was off. We tried that, and it broke a reader that the last release's docs had told to do nothing about such a gap.

## What it costs

`tagalong bench feed/small-at-4000 --cores 2 --duration 1s --callers 128 --groups 20000` ran the fifth release and this one in turn, on a machine that was very busy. This is all nodes' CPU for a write, in µs, with a recent feed and the default room.

| release | unfed | fed | fed and read | fed, over unfed |
| --- | --- | --- | --- | --- |
| fifth | 238 | 270 | 280 | 13% |
| this | 230 | 251 | 252 | 9% |
| fifth | 240 | 267 | 279 | 11% |
| this | 251 | 278 | 303 | 11% |
| fifth | failed: 8 writes weren't answered | | | |
| this | 264 | 285 | 281 | 8% |

So no change shows. A complete feed adds 16 small writes for each acknowledgement, and was not timed.

Volumes were tried on five regionals and three edges that shared three cores, with random values of 500 KB in one shard.

- 815 MiB went in within 51 s, while each regional was killed in turn. A named reader then got all 1,706 writes, in 17 s.
- With room for 384 MiB, 2.3 GiB passed through at 16 MB/s, and no write was refused. That is 13 times a shard's share of 100,000 writes a second. The number of groups didn't grow.
- The feed then held 425 to 500 MiB, since volumes are dropped whole. The five stores took 3.9 to 5.3 GB, or about three times its three copies.

### One shard at the full rate

Shards share nothing but their regionals, so an independent tester (a model) gave one shard its sixteenth of 300,000 writes a second. Each run had five regionals, a complete feed with room for six hours, a reader that was away, and one edge always paused.
A few edges make too few batches, so the last two runs had a build that ships at once. The values were random text. Each row is one run.

| writes a second | bytes | batches a second | busiest regional | stolen | the reader then got |
| --- | --- | --- | --- | --- | --- |
| 19,000 | 150 | under 100 | 0.38 cores | 1.5% | all 1,425,001 |
| 3,300 | 1,150 | about 1,000 | 0.32 cores | 0.7% | all 297,001 |
| 5,000 | 720 | about 1,400 | 0.28 cores | 0.1% | all 500,000 |

No write was refused, and each run moved batches to volumes. The full city would send 3,000 batches a second, which we didn't reach. If all of the last two rows' work were for batches, that would take up to a core of one lane.
The regionals' stores, with the groups' backstops, took 8 to 11 times what the feed held. At that, six hours' 1.2 TiB take about 300 GiB at each of 40 regionals. No run lasted over 100 s, or had more than a few volumes.

The runs also showed that [a reader would never have caught up](../../bugs/messages/feed-reader-never-catches-up.md).

## Tests

`log_test.go` runs a shard and its volumes under a tender whose calls are lost or come late. The stories of `outbox_feedgap_test.go` have a mutant for each rule. Half of the fed seeds have complete feeds with shards of 1 to 8 KiB, and a reader that is away at first.
