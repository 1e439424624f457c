# Ranking and searching in the host

A top 20 or a radius made the guest visit every key, and decode every position. The host now does both, with the same code in `guesttest`. The question was whether it should scan or keep an index. It scanned at first, and [now keeps one](#the-index).

## Against a scan in the guest
Whole calls of a Go guest, in µs, three runs on a busy machine: `go test ./internal/sandbox -run '^$' -bench Queries -count 3`. About 20 positions are within the radius.

| keys | top 20, guest | host | radius, guest | host |
| --- | --- | --- | --- | --- |
| 50 | 47-59 | 22-24 | 77-100 | 37-40 |
| 500 | 409-707 | 56-61 | 719-801 | 210-242 |
| 5,000 | 10,600-11,200 | 375-520 | 9,600-10,000 | 2,400-3,400 |
| 50,000 | 98,000-108,000 | 12,900-25,900 | 97,000-106,000 | 30,400-45,900 |

The guest here has the SDK's faster JSON. The last row flatters neither side: for the top 20, nine tenths of the host's time is the test's own state, which is a map. The next table uses the real store.

## Against a kept index
`experiments/kept-index` keeps a B-tree in memory, by count or by band of latitude, and reads only its candidates from the store. Both give the same bytes. In µs, three runs, with no guest and a warm cache:

| | keys | scan | index | more for each write | to build |
| --- | --- | --- | --- | --- | --- |
| top 20 | 50 | 15-19 | 13-24 | 0.4-0.5 | 36-39 |
| | 500 | 58-69 | 35-42 | 0.4-0.6 | 450-720 |
| | 5,000 | 330-360 | 33-40 | 1.0-1.2 | 4,000-5,900 |
| | 50,000 | 3,200-3,400 | 26-34 | 1.4-2.1 | 50,000-66,000 |
| radius | 50 | 31-35 | 56-62 | 2.7-3.1 | 130-210 |
| | 500 | 145-163 | 40-45 | 2.3-5.1 | 1,600-1,800 |
| | 5,000 | 1,300-1,500 | 34-57 | 3.0-4.9 | 14,000-18,000 |
| | 50,000 | 10,900-15,200 | 25-36 | 3.8-6.0 | 150,000-222,000 |

The index reads 10 to 40 times faster at 5,000 keys and 100 or more at 50,000. But stored data had to stay as it is, so it must be built in memory, at the cost of up to 20 scans and about 150 bytes a key:
after every move, takeover and eviction, and in every copy and site. Groups here move all the time, and a build of 50,000 keys would make many calls late. It would also have to follow a site's pending writes,
and be copied for calls that run beside the node; the experiment does neither. At the sizes of a team or a tile the scan costs 15 to 160 µs, and has no state to get wrong.

So the host scanned.

## The index
That guess about sizes was wrong. At Lanternfield's spacing the busiest neighbourhood has 3,400 players, and is read 200 times a second. A rank can't be had by splitting a board, either.

| option | verdict |
| --- | --- |
| Index keys stored with the group | Not built. It needs a declaration and a format, so deployed modules wouldn't gain. Every write and move would carry more, and a causal merge would have to mend it |
| A sorted copy for each version | Not built. With as many writes as reads it is a scan and a sort each time |
| **Derived from a slot, in memory** | Chosen. Every change of a replica passes `Store.apply` or `Store.Drop`, so the index knows nothing of levels, moves or restores |

The three objections above have these answers:

- **A build makes calls late.** A call builds, on a worker if the prefix is large. The loop keeps the changes since that call's snapshot, and applies them when it takes the tree over. Two scans come first, so a prefix that is read once pays nothing. One run at a time is the builder, and others scan.
- **Pending writes.** They and the call's own are laid over the tree by each query, and never enter it.
- **Workers.** They get a copy-on-write snapshot, which all share until the next change.

The index only picks candidates, and the scan's own code ranks them. So ties, rounding and errors can't differ, and the tree's geometry need only be right to 5 cm.
Positions lie on a Z-order curve, and the search halves cells, nearer half first. The experiment's bands of latitude have one width, and so suit one density.
The tree holds copies of the values, since a worker's reads pass the store's cache by.

In µs, with no guest, against keys in memory; one run on a busy machine of `go test ./internal/node/index -run '^$' -bench Index`:

| keys | top 20: scan | index | rank: scan | index | nearest 50: scan | index | a write, with its upkeep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 22 | 9 | 11 | 4 | 57 | 51 | 2 |
| 3,400 | 305 | 11 | 256 | 5 | 1,170 | 76 | 4 |
| 100,000 | 9,400 | 7 | 8,600 | 4 | 39,400 | 63 | 10 |

On a real node, the call that builds an index of 100,000 counters takes 90 to 140 ms more, and the one before it 15 to 25.

**Fuel** goes by the answer, so that no node runs out where another wouldn't. A scan or a build is *unbilled*: it sends a call to a worker and counts in its time, but not in its fuel.
Charging for a scan always would have kept every large board on the workers.

### Endless loops
With that alone, a tester's endless loop of queries over a prefix that had no room met the limit on time. It got 429, and after such a write its group gave 504.

| option | verdict |
| --- | --- |
| Bill or cap the scans that are really made | A call would pass on a warm node, and fail after a move |
| A higher flat price | One that stops a loop over 60,000 keys fails calls over 60 that the third release completed |
| **A toll: a scan's price, which counts only towards the limit** | Chosen. It is no more than that release charged, and a warm query stays within the turn |

The toll goes by the keys and bytes that the call sees, so the index must know those exactly. A tree sums its items, in all and by their ends. A query takes off those that have ended, and those that its writes hide, which a run reads once each.
The price is that a call can make no more queries of a large board than it could before the index.

Seconds until an endless read ends, on a 256 MiB edge; one run each:

| keys | the third release | with no toll | with it |
| --- | --- | --- | --- |
| 60 | 0.7-0.8 | 0.7-1.8 | 0.14-0.16 |
| 5,000 | 0.6-0.7 | 4 or more | 0.01-0.03 |
| 60,000, with no room for an index | 1.2 | 10, and `overloaded` | 1.3 |

`TestALoopOfQueriesRunsOutOfFuelAsIfEachScanned` counts the queries, warm and cold. `TestAnswersAreThoseOfAScan` compares the sizes.

### What each change gained
`replay commute --size lanternfield --players 20000 --rate 600 --functions go` on `far-6-dense-2ms`, all on four cores, one run each. The mean is over all neighbourhoods, most of them small.

| | a run of `around`, ms | its fuel | sent to a worker |
| --- | --- | --- | --- |
| Everyone within 200 m, by the guest's scan (seed 48103) | 7.6 | 5,890,000 | 74% |
| The nearest 50, by the host's scan (48002) | 2.2 | 1,420,000 | 69% |
| By the index (48002) | 1.1 | 353,000 | 32% |
| With `typed.List` decoding in place, on a later build (48103) | 0.6 | 259,000 | 3% |

At that rate the index by itself moved neither the nodes' CPU a call (2,982 µs without it, 2,962 with it and a profiler) nor the share on time (93.8%, 93.0%). The busiest neighbourhood then has a tenth of its reads.

Short ways for decimals of few digits, and cheaper planned writes, took 2% off the host's JSON in a list of 200, and were left out. That list's profile is flat in both languages.
Guests and their sandbox were 17% of the nodes' CPU, and the nearest 50's search 1%. Compacting the inventories, which have 32 KB where the samples' have 1.7, was 13%, and loading them 5%.

### Wrong guesses
- Equal distances seemed rare. But a crowd at a spawn point is all equally far, and the search passed all 5,000. Items of one code are now sorted by their exact position, and each position gives only its first keys.
- A bounded copy in which a key has ended forwarded any read that left the turn, and so could never have built an index. With an index wanted it now runs the read on a worker. It forwards only if an ended key was met.
- The first version chose its builder by an atomic, on the worker. The node must be deterministic, so the loop now does.

### Do the tests tell?
`TestAnswersAreThoseOfAScan` plays seeded writes, expiries, snapshots, aborted runs and dropped slots, at the poles and the date line too. It caught nine of ten faults that I put in, and the tenth once it had crowds within a centimetre.
Every dump in the simulator compares its node's index with a scan.

## Details
- Positions are read by a skim of the bytes, which hands anything unusual to `encoding/json`. A fuzz test holds the two to the same answers.
- A value with no position fails the call and is named. Skipping it would give an empty map to someone who had written `latitude`.
- Distance is on a sphere, so it holds at the poles and across the date line. There is no search on a plane.

Before the studio's backend used `Top`, its top 20 of 50 and of 500, by a scan and a sort with warm caches, took 64 and 780 µs in Go, and 200 and 3,300 µs in TypeScript.
