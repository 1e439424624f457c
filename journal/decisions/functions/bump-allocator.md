# A Go guest's first allocations are bumped

## The problem
On a studio's Go functions the nodes took 2.5 times the samples' CPU a call. In profiles of all nodes in `commute`, on `far-12-dense-2ms` at 6,000 calls/s, guest code was 21% and the reset 4%.
`perf`, given a map of the guest's functions, put about 45% of that code in Go's allocator. Each size class also writes to pages of its own, which the reset must restore.

## Options
µs a call with cold caches, by the game's mix as in `BenchmarkGame`. The variants of a table took random turns in one process.

| | µs | list of 200 | KiB that the reset restores: a list; a top 20; a write |
| --- | --- | --- | --- |
| Go's allocator | 304 | 736 | 416; 128; 48 to 84 |
| bump only what holds no pointers, which the collector needn't know of | 300 | 746 | 408; 128; 52 to 84 |
| **bump everything**, in a trial that kept no records | 217 | 473 | 220; 36; 36 to 48 |

| | Go, µs | TypeScript, µs |
| --- | --- | --- |
| native code in small pages, twice | 414, 412 | 406, 412 |
| in huge pages | 407 | 410 |

I expected the huge pages to gain most, since a module has 14 MB of code and the machine is virtual.

## How it works
`deploy` adds a file to Go's runtime, and calls it from five places. From the collection that precedes the snapshot, the first 512 KiB of allocations come from an array outside the heap. The rest are Go's own.
It is all inside the guest, so a fault in it can hurt only that call. A module that is already deployed stays as it is.

A large call does collect, which is why this was [turned down before](guest-cost.md).

| the collector could | but |
| --- | --- |
| take every word of the array for a pointer | A guest's addresses are small numbers, so scores would keep garbage alive |
| take every object in it for a root | A dead first link keeps a whole queue alive, and a call that fitted its memory might not |
| **trace through it** | Chosen. An object with pointers has a record of 24 bytes, with its type and its mark |

Copies in bulk pass no write barrier outside the heap, so the guest's goroutines now wait while the collector marks. They shared one thread with it anyway.
A bumped object is never freed, so its finalizer doesn't run and a weak pointer to it is never cleared. Go allows both. Go 1.24 can't make such a weak pointer, and keeps its allocator.

## Results
Fuel in thousands, and µs with warm caches as the median (range) of three alternating runs of `go test ./internal/sandbox -run '^$' -bench GoStudio`. The letters were not used in the design.

| | fuel before | after | µs before | after |
| --- | --- | --- | --- | --- |
| change one item | 51 | 41 | 13 (12-17) | 11 (10-14) |
| list 200 | 2,103 | 1,445 | 616 (408-705) | 415 (307-446) |
| top 20 | 83 | 53 | 37 (31-39) | 22 (16-24) |
| nearest 50 | 290 | 246 | 166 (122-166) | 101 (100-115) |
| 200 letters | 7,649 | 5,094 | 1,646 (1,410-2,069) | 1,284 (858-1,294) |
| 2,000 letters, which outgrow the array | 72,679 | 70,197 | 15,230 (15,100-22,990) | 13,329 (11,897-15,662) |

In the game, guest code fell from 21.0% of the nodes' CPU to 8.0%, and the reset from 3.8% to 1.4%. If all else costs the same, that is 17% less.
The runs' own figures were 786 and 765 µs a call, as the machine was busier for the second: its system calls took a fifth longer. That build also had [the earlier confirmation](slow-reads-confirmed-meanwhile.md).

## Do the tests tell?
`TestAGoGuestsFirstAllocationsAreCheapAndAreTraced` collects among graphs that span both kinds of memory, and writes over what was freed. Its methods also passed under Go 1.24.0 and 1.25.0.
They caught a weak pointer's target that wasn't kept. They missed marking beside running goroutines, until one swapped two texts between a slice that is traced first and one that is traced last.

## Collections came too often
A call that held 6 MB of small objects and made 90 MiB of garbage ran out of fuel, though it had passed with Go's own allocator.
Go lets a program allocate while it marks, and counts all that as live, which puts the next collection off. A guest that waits instead collects more often.
So it now makes twice the usual garbage between collections, until its heap reaches 36 MiB. The test's method `crowd` fails without that.

The most garbage that a call can make, in MiB of objects of 1 KiB, beside live objects of 128 bytes. Found by bisection on a node.

| live objects | Go's allocator | bumped | and spaced |
| --- | --- | --- | --- |
| 10,000 in a slice | 216 | 272 | 272 |
| 45,000 in a slice | 100 | 76 | 128 |
| 45,000 in a map | 108 | 80 | 128 |
| 90,000 in a list | 44 | 40 | 84 |
| 150,000 in a list | 36 | 20 | 28 |

Of 24 such cases only the last is still worse: with Go's allocator that call ended in the middle of a collection, with its memory nearly full.
Of 108 with garbage of 1 to 27 MiB apiece, one now runs out of memory that didn't, and one the other way round.

## What is left
Beyond the samples' cost, a Go game spends about a tenth of the nodes' CPU on the host's JSON, and 8% on loading large groups from the store. TypeScript's guest code is a quarter, and is unchanged.
