# A log of our own in front of Pebble

**Problem.** The first store committed each sync to Pebble's log. One far metro (35 nodes on a quiet 8-core VM) then
took 4.4 ms of CPU a call at 1,000 calls/s and saturated at 5,000, with about a quarter of the profile in Pebble's sync
path. An edge makes a few hundred syncs a second and sleeps between them, so the cost is that of waking up.

Unless a VM is named, figures are from a 32-core VM on ext4 that other jobs were using (load 13 to 65). Trust the ratios.

## How to make one block durable

`experiments/log-writes`: 100 processes, about 220 writes a second each, 4 KiB in place. Two runs.

| way | CPU a write, µs | durable p50, µs | p99, µs |
| --- | --- | --- | --- |
| a goroutine: buffered write, `fdatasync` | 478, 493 | 999, 948 | 2,133, 2,421 |
| a goroutine: `O_DIRECT`, `fdatasync` | 339, 339 | 666, 658 | 2,068, 1,613 |
| a goroutine: `O_DIRECT` and `O_DSYNC` | 363, 349 | 822, 734 | 2,006, 1,837 |
| native AIO with the same flags, and an eventfd in Go's poller | **66, 70** | 427, 537 | 1,210, 1,812 |

Kernel threads took another 26 to 43 µs a write in every row. I expected direct I/O to be the gain, and it was the
smaller part. The larger is that no thread blocks. My reading of the runtime is that a blocking call costs the wake-up
of a second thread, and keeps the monitor thread polling until it has taken the processor away; I didn't time those apart.

`io_submit` held its caller for 16 to 18 µs at p50, 0.2 ms at p99.9 and 1.8 ms at worst. It can wait for the file
system's journal, so on a frozen disk the node looks paused, which its peers already handle. I didn't try io_uring:
container runtimes often forbid it. Without AIO or direct I/O, and on macOS, the first row is used.

## The whole store

`experiments/pebble-log` holds the loser, and drives both as a replica would: two reads and three writes, 50,000 groups.

| load | Pebble's log | own log |
| --- | --- | --- |
| 1 process, 500 writes/s: CPU a write | 327 µs | 125 µs |
| the same: durable p50, p99 | 0.42, 1.5 ms | 0.38, 4.1 ms |
| 100 processes, 500 writes/s each: CPU a write, two runs | 204, 174 µs | 84, 72 µs |
| the same: p50 | 3.7, 4.2 ms | 5.4, 5.1 ms |
| the same: p99 | 15.9, 17.7 ms | 12.3, 12.0 ms |
| saturated, uniform: writes/s, CPU a write | 62,000, 22.7 µs | 78,000, 17.7 µs |
| saturated, Zipf 1.1 | 76,000, 17.6 µs | 119,000, 9.6 µs |

The own log won on CPU everywhere, and that was the scarce thing. It lost two cells. The single process's p99 includes
the log files' first growth, as that run had one second to warm up; that is my guess at the cause. With 100 processes the
disk is the limit, at 25,000 to 30,000 syncs a second, and Pebble got more syncs out of it. A whole town on one disk is
near that limit.

The far metro at 1,000 calls/s went from 4.4 to 2.0 ms of CPU a call. Other changes landed between those two runs.

## Why it is safe

- A record starts on a 4 KiB block, so a torn write can't harm a synced one. That wastes most of a block at low rates.
- Each record's hash covers the one before, back to a random value. Stale records, and bytes that a user chose, can't
  pass for new ones, and rot leaves an earlier state, never a hole.
- The place to replay from is a key in Pebble, committed with the layer. I first meant to keep it in a file. Then a
  Pebble that had lost its last commit would have left a hole in the middle of history.
- I first used the empty key for it. Pebble accepts that key, and panics when it flushes it to a columnar block.
- Running out of room while making a store first left a folder that the next start called damaged. A marker file fixed that.

The tests cut the power on Pebble's crashable file system, which exercises the goroutine's path and not AIO. On a real
node with a 40 MB volume, filling it ended the process with the cause, lost none of the 5 acknowledged writes, set
nothing aside, and the node started again once the volume was larger.

## What didn't help

| tried at saturation (uniform, Zipf) | CPU a write before | after | kept |
| --- | --- | --- | --- |
| a hash index on the layer, writes in place, key prefixes in the tree (`hash-index.patch`) | 17.7, 9.6 µs | 18.7, 10.9 | no |
| no compression | 21.9, 13.5 | 20.4, 12.5 | no: it costs disk |
| one-level table indexes | 21.9, 13.5 | 21.8, 13.4 | no |
| those with a memtable of 64 MiB | 21.9, 13.5 | 20.5, 13.4 | no |
| compacting level 0 at 8 files, not 4 | 21.9, 13.5 | 18.2, 11.8 | yes, though one thread did 4% fewer writes |

The tree was 13% of a saturated cluster's profile, so the hash index looked sure. But a third of writes are new request
records, which need the tree anyway. With it, Pebble's seeks (26%) and compactions (28%) led the profile. A cache of
clean values, with keys ordered only on demand (`lazy-order.patch`), gained nothing either: see saturation.md. An arena with pages for
reads later did: see store-layout.md.

## Batching windows

Making a write wait for others to share its sync (`-window`), one process:

| window | 300 writes/s: CPU a write, p50 | 2,000 writes/s: CPU a write, p50 |
| --- | --- | --- |
| none | 131 µs, 0.35 ms | 92 µs, 0.37 ms |
| 0.5 ms | 149 µs, 0.80 ms | 90 µs, 0.74 ms |
| 2 ms | 122 µs, 2.3 ms | 66 µs, 1.6 ms |

The timer that ends a window is a wake-up too, so at an edge's rates a window buys almost nothing, and a far call has
about 2 ms to spare. There is none. Writes that come during a sync share the next, which batches when the disk is slow.
