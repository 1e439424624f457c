# Ranks among millions

## The problem

A group is full at 182,000 players with UUIDs. A board could be split, but no call gave a rank across the parts: a guest that counted the scores above its own took 155 to 850 ms for one group.

## Two more questions for [the index](ranked-reads.md#the-index)

Its B-tree already counts the items under each node, so neither needs new state.

- **`CountAbove`** is `Rank` for a counter that needn't exist. It takes a key as well as a count. Most players have few points, so a run of equals may be 100,000 long, and with no key "around me" would have no place in it.
- **`TopFrom`** finds a place in the tree. The call's own writes and the pending ones aren't in the tree, and ended keys still are. So it begins early by as many places as there are such writes, asks `Rank`'s code how many the call sees before that item, and leaves the rest of the skipping to the scan's own code.

`TestAnswersAreThoseOfAScan` draws both. They are methods of their own, and no option of `Top`, so that a module which doesn't use them imports nothing new and can be deployed during an upgrade.
A scan sorts all that it skips, so the toll has 300 for each such key.

## How to split the board

Only the first was built.

| option | a look costs | against it |
| --- | --- | --- |
| **By a hash of the player** | one call for each shard | Every shard hears every look |
| By bands of points, under a group of their sizes | two or three calls | A score moves a player between groups, by messages, so it is for a while in none. A band of equals must be split by name. That is a B-tree of groups, for each studio to get right |
| A histogram that a timer merges | one call | No neighbours, and no exact rank |

A city that looks 10,000 times a second makes 320,000 calls. The second option is the one to build then.

## The index didn't fit

The shards follow their callers, and so may all come to one regional. At 16 GiB it has 510 MiB for indexes. Four million keys of 38 bytes counted as 630 MB. Each look asks every shard in turn, which is the worst case for dropping the least recently used: four runs in ten scanned or built.

| option | verdict |
| --- | --- |
| A larger share of the memory | Not tried. Small edges need the bound |
| Keep some indexes for good, and scan the rest | Not built. A look waits for its slowest shard, so it would gain little |
| **Pack the items** | Chosen. An item had 64 bytes in its tree's node, with a position's exact spot and an end that few keys have. It has 32, and those go with the key when they exist |

100 looks among 4 million players, in ms, on `near-4` and 14 quiet cores, one run each:

| | counted for a key | the first four | median | 90th | the owner's memory |
| --- | --- | --- | --- | --- | --- |
| Before | 158 bytes | 872, 256, 274, 260 | 218 | 503 | 5,061 MiB |
| Packed | 110 | 381, 17, 16, 18 | 21 | 26 | 2,335 MiB |

Two more runs of the packed index gave medians of 23 and 24, with 85 and 87 µs for a shard's whole run. With 3,200 players they gave 19 ms and 44 µs, so most of a look is its two rounds of calls.
Among 100,000 counters, with no guest, a count takes 3 µs and 20 from the 500th rank 6 to 12. By a scan they take 9 and 11 ms.

The cliff is still there, at 4.8 million on that node. Placement doesn't know of indexes, and `status` doesn't say that one has no room.

On a machine with eight times as much work as cores, the first look timed out after 5 s: it waits for 32 scans of 125,000 keys, and the next for 32 builds.
