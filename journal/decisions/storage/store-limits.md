# What a store does in hours, and on a large machine

**Problem.** After [50 minutes of the game](tombstones.md) no store had levelled off, and an edge wrote 2.1 to 2.5 MB/s against a goal of 2. The store's limits stopped growing at an edge's size.
And on real machines, scans of Pebble within a turn were 5.5% of an edge's CPU.

## Hours in minutes

`BenchmarkHours` gives a real store the writes of a node's seats, with records that expire, and waits for each compaction. It counts what Pebble writes, which leaves out the log.

```sh
go test ./internal/server/store -run '^$' -bench Hours -benchtime 1x -v
```

An edge's 126 MB grow to 200 in half an hour, and then stay between 195 and 219 for four hours. **The store itself leaks nothing.** The growth is ten minutes of request records, and then
the garbage that the levels hold in their steady state. To see what else grows in the real game I shortened a record's life to 80 s, and listed an edge's keys at minutes 3 and 7:

| keys | minute 3 | minute 7 | why |
| --- | --- | --- | --- |
| request records | 166,900 | 169,300 | level |
| values, and their expiries | 103,200 and 29,300 | 109,200 and 42,100 | presence entries last ten minutes; new trades |
| seats | 67,400 | 68,500 | the game creates trades and deletes none |
| a group's last moves | 645 | 1,651 | 0.07 MB in all |

So what goes on growing is the game's own data, by some 0.5 MB a minute.

## Limits that grow

A layer retires when it or its log file is full, and each eight layers make a compaction that rewrites the level below. At an edge's rates the log is mostly padding, and filled first.
Layers may now take 128 MiB, not 32. The log, the base level and the open tables follow the layer's size, and a log file grows until it lasts 30 s, not 5. One run each:

| | MB written a second | CPU for a write, µs | stored, MB |
| --- | --- | --- | --- |
| edge, before | 0.42 | 10.3 | 195 to 211 |
| **edge, log of 50 MB** | 0.35 | 11.3 | 195 to 219 |
| edge, log of 64 MiB (48 minutes) | 0.29 | 9.2 | 218 |
| regional of 1.5 million seats, before | 7.8 | 20.6 | 3,255 |
| regional, layers of 64 MiB | 7.0 | 15.9 | 3,310 |
| **regional, layers of 128 MiB** | 4.6 | 12.1 | 3,497 |

All rows but those from before include ten scans a second, about 1 µs a write on an edge. The regional's half hour is only a few of its largest compactions, so its figures are rough.
A longer log costs disk, and a restart reads all of it. I didn't time that.

| also tried on the edge | result |
| --- | --- |
| Blocks of 4 or 8 KiB in level 0, larger index blocks, no compression there | Scans of 91 to 127 µs against 131, in runs whose speed differed by as much |
| Compacting level 0 at half the depth | Scans of 84 µs against 99, for 60% more writes |
| No table statistics, which take each record's tombstone to hide an average value | 0.32 MB/s, and 240 MB stored |

**The goal of 2 MB/s is still missed.** Four real edges at 500 calls/s each, from minute 11 to 24, wrote 1.8, 2.4, 2.2 and 2.2 MB/s (`tagalong replay steady --size lanternfield --players 13333 --rate 2000`).
Other work shared their cores, only 87% of calls were on time, and hedges add syncs. About 1.6 of that is the log, which only fewer syncs would cut. Their stores were 350 to 360 MB
at minute 19 and 362 to 369 at minute 24, with 100 of log. That run is too short to show them level.

## Scans within a turn

A scan of one group opens a table in each level, and takes 100 µs with warm caches. In real profiles only a quarter of it was reading blocks, so a prefetch would spare little.

| scan | share of edges' CPU, a metro with many moves | now |
| --- | --- | --- |
| Listing a dropped seat's keys | 2.2% | None. The layer keeps the range, and whoever retires it looks the keys up, beside the loop |
| A snapshot for each new seat of a move | 2.2% | One for the move |
| Looking for old request records, from the tenth minute on | 1 to 3%, by a local run with short-lived records | Each five minutes for a small group, not each 75 s. Its records may stay 15 minutes |
| Due timers; a dropped seat's tombstone; a cold seat's record | 0.7%; 0.5%; 0.5% | As before |

I have no profile of a metro after these changes.
