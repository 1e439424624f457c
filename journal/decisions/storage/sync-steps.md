# A sync in two steps, not three

**This was built, released and taken out again.** The last section says why; `experiments/log-writes/two-step-sync.patch` puts it back.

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
the node's turn to end. A town makes some fifteen times as many syncs, so it was kept. I thought of choosing by the disk's load, but three nodes
at 500 calls/s took 946 to 1,098 µs a call with `O_DSYNC` and 948 to 1,162 with two steps, in four pairs: a quiet disk has nothing to gain either way.

## Why I thought it safe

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

## Why it is gone

The argument above has a premise that I never wrote down: that a finished `O_DIRECT` write has reached the disk. `open(2)` doesn't promise it, and ext4
falls back to a buffered write, with no error, for an inode that can't do direct I/O, as under fscrypt on some kernels. Syncing another file then leaves
the record in the page cache, and the check at start still passes. A build without `O_DIRECT`, on a mock disk that keeps only what was flushed, lost
26 of 300 acknowledged writes to a power cut.

| option | for | against |
| --- | --- | --- |
| Also ask `statx` whether the file is encrypted or can't do direct I/O | Keeps the gain | Closes the one fallback that is known. The flush for a clean file stays undocumented |
| Open the log with `O_DSYNC` (chosen) | `open(2)` promises it, however the write is made. 100 lines fewer | The figures above, on a busy disk without a journal |

In two pairs of runs of a district, switching the two steps off cost nothing, so the gain in the table never reached a caller there.
`O_DSYNC` on the descriptor replaces `RWF_DSYNC` on each request, which kernels before 4.13 don't know in AIO.

I looked for other rests on what isn't documented. The list of file systems that get AIO decides only whether a turn may wait. Writing zeros to grow a file decides
only the cost of a sync. Files that are made or renamed have their folder synced. What remains assumed is the disk's own: that a finished flush is durable, and that a
torn write of one 4 KiB block harms no other.
