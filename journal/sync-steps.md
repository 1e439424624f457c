# A sync in two steps, not three

**Problem.** With a hundred nodes on one disk, writes were late and reads were not. I took a sync to be one write and one flush. Tracing
`block_rq_issue` for a second showed 4,495 writes of 4 KiB, 3,793 flushes, and 3,351 writes of metadata. The disk held ext4 without a journal,
where even `O_DSYNC` writes the inode whenever its modification time has changed, between the data and the flush.

No program can turn that time off. But `fdatasync` of any unchanged file on the disk sends a flush and nothing else. So the log is written
without `O_DSYNC`, and when the write has ended an empty file is synced.

## Measured

`experiments/log-writes`, 100 processes on an 8-core VM, two runs each. Durable after, in µs:

| each process's pause between writes | `O_DSYNC`: writes/s, p50, p99 | write, then flush |
| --- | --- | --- |
| 10 ms | 9,000, 667, 4,146 and 9,300, 475, 2,185 | 9,400, 378, 2,128 and 9,300, 416, 2,376 |
| 5 ms | 15,600, 933, 4,741 and 16,100, 868, 3,552 | 16,500, 598, 3,611 and 17,000, 521, 2,675 |
| 2.9 ms | 17,800, 2,516, 5,548 and 16,500, 2,531, 9,166 | 25,200, 682, 3,230 and 20,500, 1,180, 6,466 |

CPU is the same: the node wakes once more, and a kernel worker once less. **It gains only when the disk is busy.** Two clusters side by side
at 1,300 syncs a second each had a mean sync of 382 µs with `O_DSYNC` and 392 with two steps, and then 580 and 656: the flush waits for
the node's turn to end. A town makes some fifteen times as many syncs, so it is kept. I thought of choosing by the disk's load, but three nodes
at 500 calls/s took 946 to 1,098 µs a call with `O_DSYNC` and 948 to 1,162 with two steps, in four pairs: a quiet disk has nothing to gain either way.

## Why it is safe

- A flush covers every write that the disk has completed, and it is asked for only after ours has.
- A write into a hole needs metadata, and a copied folder may have holes. So the first pass of a run over what it found on disk is made with `O_DSYNC`.
- It is used only where `/sys` says that the file system is ext4 without a journal. With one, `O_DSYNC` doesn't wait for the inode.
- It leans on ext4 flushing for a clean file, which POSIX doesn't promise. So a store starts by seeing the disk's count of flushes rise three
  times, and a test watches it for every sync. Other programs' flushes could hide a failure from both. No real power cut has tested it.

## What didn't help

| tried | result |
| --- | --- |
| Two syncs in flight (`-depth 2`), 25 processes at 220 requests/s, three runs | p50 301 to 324 µs against 308 to 368; p99 1.1 to 2.1 ms against 1.5 to 2.3. With 75 processes, no gain. Not worth a second set of marks in every protocol |
| One step for large records, so that a saturated node's flush needn't wait for a turn | 46,000 to 54,900 calls/s, against 44,400 to 51,200 |
| Pacing Pebble's writes and the log's growth (not built) | Of 141 small requests that took over 2 ms in half a metro, 9 were beside a large one |
| Records of 512 bytes (not built) | The disk's physical block is 4 KiB, so a torn write could harm a synced record |

In that trace the disk took 0.09 ms for a write and 0.06 ms for a flush at p50, while the nodes saw a mean of 0.78 ms. Most of a sync is its five wake-ups in series.
