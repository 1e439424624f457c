# What a read and a write of a group's state cost

## The problem

With 50,000 groups called uniformly, a call cost 134 µs of CPU over three nodes, against about 25 for one hot group. In the profile, reads of
the store were 12% (7.5% in Pebble's seeks, for one counter) and writes into the layer's B-tree 10%. Handing layers to Pebble and its compactions were
about 2%. So the cost was in finding keys, not in storing them: each probe of a tree of strings is a chain of cache misses.

Figures are from `tagalong bench counter/skewed/socket counter/uniform/socket --duration 8s` and `replay hotspot` on one 8-core VM of a
shared host. Other parts changed between the tables, so compare only within one.

## Two structures, since reads and writes want different things

| | old | new |
| --- | --- | --- |
| skewed: thousand calls/s, µs of CPU a call | 31.5, 108; 32.4, 103 | 43.1, 78 |
| uniform | 25.2, 134; 25.0, 134 | 34.7, 99 |
| uniform: reads, writes, share of the profile | 12%, 10% | 2.2%, 5.4% |

**The layer is an arena with a hash index.** Most keys are written on a follower and never read while in the layer, so a write keeps no
order. A new key joins a chain for its slot, and a chain is sorted when it is scanned or retired. Nothing in the arena is a pointer, so
the collector skips it. A value is rewritten in place, unless a snapshot may see it; a snapshot is only an address in the arena.

**Reads go to pages.** A page is all the keys of one range of one slot, in one block of memory, written through. It also answers that a key
is absent, and scans, which a cache of single keys can't. A small group is one page. A large one loads 4 KiB at a time, so a call's cost
doesn't follow its group's size. Values from 512 bytes are left out, so padding that nobody reads takes no room. Only owners and
copies read, so followers have no pages.

Two earlier tries at a hash index gained nothing (own-log.md, saturation.md), and I overturn their conclusion. One kept the tree beside
the index, and the other left the sorting to Pebble. My reading is that neither took the misses away: the gain needs the arena and pages together.

**Request records bypass the pages**, which they would flush. A busy group looks up nearly every ID, as calls come a little out of order:
6.3% of a hot group's CPU went into Pebble's seeks for absent records. The store now asks once a layer for a busy slot's last record in Pebble.

## Huge pages

saturation.md measured a gain and dropped it, for want of the heap's address. Any object in the heap gives that. `MADV_COLLAPSE`, each
time a busy heap of over 32 MiB has grown by an eighth, needs no lasting flag, so the kernel doesn't refill what Go gives back.

| CPU | small pages | huge pages |
| --- | --- | --- |
| skewed, µs a call, alternating | 65.3, 67.2 | 67.5, 64.6 |
| uniform | 77.1, 75.5 | 75.9, 71.7 |
| one metro, `commute` at 3,000 calls/s, alternating | 1,235, 1,115 | 994, 987 |
| two demo cities side by side, `steady` at 600 calls/s, seconds in four windows of 10 s | 9.65, 10.03, 9.34, 10.81 | 9.54, 9.63, 8.92, 9.87 |

I trust the last row, about 5%, since both sides had the same noise. The program's code in huge pages too gave 8.90, 9.71, 9.05 and 9.74,
which is little; one-poller.md found somewhat more, and keeps it. A collapse took up to 576 ms on its own thread, during seeding.

## What lost

**Large values in Pebble's blob files** (`experiments/pebble-log/blob-files.patch`), so that compactions and cold loads would pass them by.

| `hotspot`, % on time, one run each | in the tables | in blob files |
| --- | --- | --- |
| as it is | 99.15 | 99.37 |
| 21.5 KB a group, edges of 512 MiB | 87.87 | 95.33 |
| 43 KB a group, edges of 1 GiB | 99.48 | 99.03 |

That is no clear gain on a host whose noise moved one binary by more. And Pebble 2.1.7 meets a missing or cut blob file with a panic, where a
damaged table is reported and the store set aside. The patch guards against that, but I didn't want users' data in so young a feature.

**Sorting a family every 8,192 keys** bounded a scan's work, but in one run of `hotspot` 70 writes took 3 to 27 ms.
With 256 keys, and on a quieter host, about ten did. Retirement now reuses that order.

## An edge of 128 MiB went over its budget

`go run ./audit --parts memory128`, which writes values of 64 KB, peaked at 135 to 160 MiB where the old build took 107 to 117. My tests had small values, and bounded a layer
only between turns. Heap profiles at the peak showed four causes, each hidden by the one before:

| cause | cure |
| --- | --- |
| A value of about a chunk's size took two chunks, and the batch was sized by that: 45 of 73 MB live | A large value has a chunk of its own, and the rest of the last is used later |
| Pebble's batch is a second copy of the layer, and stays long after its flush | A large layer is written as a table and ingested |
| Lazy updates and pushes arrive together, so one turn wrote many times a layer's share | A turn ends once the store is swamped |
| An owner's snapshot for a copy on its own node went round, piece and ack, within one turn: 11 MB, held three times | The ack waits for a disk that is behind |

With the first three it was still over in about half of the runs; with all four it peaked at 109 to 119 MiB in six.
I first blamed Pebble's iterator for keeping the batch. Replacing it each second is right, since reads that reach Pebble are now few, but the batch stayed.

## Wrong guesses

- That compaction was the cost, and tables built for ingestion the cure. Flushes and compactions were under 5% even after the rest had shrunk. Such tables came later, for memory.
- That evicting after three idle minutes hurts the town. Where every call found its seats evicted, a load took about 15 µs, and a group's pages
  outlast its eviction. That is nothing once in three minutes, so the rule stays.
