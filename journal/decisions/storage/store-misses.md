# The store's locks, seeks and cache misses

**Problem.** Apart from its syncs, the store took 10 to 13% of the nodes' CPU in `commute`, in no one place. Parallel scans of one group slowed each other sixfold.

**The floor.** A write must miss the processor's caches about three times at each replica to read its old value, and three more for each key that it stores, unless those overlap.
A seek of Pebble opens a table in each level, and costs as much as hundreds of misses. So the aim was fewer seeks, and misses that overlap.

Shares are of the nodes' profiles over 55 s, on `far-6-dense-2ms` with 8,000 players at 1,200 calls/s, on four cores of a shared machine. Each is one run.
The changes were profiled together, and are told apart by the functions that they touch.

| change | measure | before | after |
| --- | --- | --- | --- |
| A cursor takes the lock once for 256 keys, and asks about gaps only if one overlaps its range | a scan of 3,400 keys, alone; with four readers (`BenchmarkParallelScans`) | 0.47; 2.7 ms | 0.25; 0.35 ms |
| Writes enter the layer 64 at a time, after loops that only load what they will touch | inserts | 2.8% | 1.0 to 1.2% |
| The schedule of wakes is in pages | `Wake` and `Lookahead` | 1.4% | 0.1% |
| A small group is one page, not one for each kind of key | loads | 1.2 to 1.9% | 0.6 to 0.7% |
| A write splits a page from 2 KiB, not 8 | walking pages | 1.0% | 0.5% |
| Pages have a third of the store's memory, not a fifth | loads, with `--functions go` | 5.2; 4.1% in minutes 1; 2 | 3.6; 3.0% |

Two more were not timed. An index by time left a trail of empty pages, which now yield to their neighbours. And when the cache first filled, one read passed over all its pages.

## A long run

`commute --size lanternfield --players 13000 --rate 2000 --seed 8101`, with all but the last row above, and [short-lived records](short-lived-records.md).
The cores were 55 to 87% busy, at times with other work. The generator does the same work in each minute, and so shows the machine's drift.

| minute | 2 | 6 | 10 | 14 | 20 |
| --- | --- | --- | --- | --- | --- |
| stolen, % | 0.6 | 7.3 | 1.3 | 0.2 | 0.4 |
| nodes, µs a call | 704 | 803 | 914 | 876 | 830 |
| generator, µs a call | 422 | 468 | 454 | 488 | 422 |
| frames a call | 3.6 | 3.3 | 6.8 | 3.8 | 3.9 |
| store: reads, % of the nodes | 2.8 | 2.6 | 3.0 | 3.5 | 4.1 |
| scans | 1.1 | 1.5 | 1.7 | 2.6 | 2.7 |
| of those, for forgetting | 0.4 | 0.7 | 0.6 | 1.0 | 1.1 |
| writes | 2.9 | 3.0 | 2.3 | 2.4 | 2.5 |
| retiring layers, and compactions | 1.2 | 1.0 | 1.7 | 2.7 | 2.9 |

**The run is not flat:** minute 20 is 18% above minute 2, and the aim was 5%. The store went from 8 to 12%, which is a third of the rise. Its disks took 4 to 9 KB a call.

- Minute 2 has hardly any compaction. Later seeks meet more tables and tombstones, and blocks that a compaction has just replaced.
- Polling the list of seats that are owed a release had grown from 0.1% to 0.7%. That list is now in pages too, which was not timed.
- Minutes 9 to 12 had half a lookup in the directory for each call, from passes over all of a node's seats, and three times the short cuts. That came and went.
- The rest of minute 20's rise is spread over the whole profile, and was not traced. The cores were 81% busy then, against 57%.
- Compactions come in waves: 5.2% in minute 25, which took 1,025 µs a call.

The check passed. Only 82% of calls were on time, on cores that builds and tests shared. [A later run](long-run.md) is flatter.

## Not built

| idea | why not |
| --- | --- |
| A follower reads the old value and loads no page | Each write of a quiet group would then seek Pebble, since its last has left the layer |
| Larger blocks below level 0 | They are 16 KiB already. Reading one is half of a cold load, and loads cost as much as compactions |
| Coarse times in the index of expiries, so that a renewed key keeps its entry | It would spare two of a presence update's five keys, but `MayEndBetween` needs exact times |
