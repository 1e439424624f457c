# Slots that come in bulk go straight to the last level

**Problem.** With `--functions go`, an inventory holds 32 KB. Compacting the seeded ones took 13 to 17% of the nodes' CPU for the first half minute of a play of 20,000 players.
A restore or a repair fills a store in the same way, while it serves calls.

**Cause.** Each layer went into Pebble as one table, from the mark to the seats' records. That overlaps everything, so it began in level 0 and was rewritten at each level.
Yet slots are numbered in order, and nearly all of such a layer lies past the last stored slot.

**Choice.** If that part is a quarter of a layer, it gets a table of its own. The layer's three tables go in by one edit of the manifest. Compactions end a table where the slots end,
so nothing spans the new one's place, and Pebble puts it in its last level. No format changes. Tables are also written 256 KiB at a time, not block by block.

Each figure is one run on four shared cores.

| change | measure | before | after |
| --- | --- | --- | --- |
| the table of its own | `BenchmarkBulk`: MB that Pebble writes, to store 135 | 222 | 141 |
| | MB above the last level afterwards, and so still to be rewritten | 103 | 1 |
| | CPU, s | 3.8 | 3.2 |
| larger writes | ms of CPU for each of [an edge's recorded layers](long-run.md#settings-that-gained-nothing), over 11 and over 16 | 93; 112 | 87; 96 |
| both | seeding 6,000 players with `--functions go` on `far-4-dense-2ms`: MB written, logs included | 3,295 | 3,016 |
| | the nodes' CPU, s | 87 | 81 |

The play of 20,000 was not repeated. At 6,000, compactions had ended before the play in either build.

## A build without cgo gains nothing

With cgo, Pebble allocates each block by `calloc`, and that call wakes [the monitor thread](../call-cost/monitor-thread.md). It made 85% of the wakes with `--functions go`, so we expected 4% from a build without it.
Two cities ran side by side, each with 4,000 players at 300 calls/s:

| | with cgo | without |
| --- | --- | --- |
| the nodes' CPU in 38 s | 25.2 s | 25.3 s |
| the monitor thread's share | 7.4% | 6.8% |

The allocation was only the first to wake it. A guest on a worker gives way by an ordinary system call, and that then does. The cores were crowded, which keeps the thread awake for longer.
Pebble has no option for its allocator, and releases are built without cgo already.
