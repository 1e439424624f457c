# Where a saturated cluster's time goes

## The problem

The aim was twice etcd's calls on four cores, which allows some 45 µs of CPU a call. The first measurement of three nodes over the
WebSocket was 89 µs, and 70 with the store's own log. **The aim was missed**: docs/throughput.md has Tagalong about level with etcd.

A profile at 68 µs a call (skewed, 1,024 callers) had no peak:

| collecting and allocating | the store | the sandbox | system calls and scheduling | the rest: routing, core, coding, API |
| --- | --- | --- | --- | --- |
| 22% | 15% | 17% | 16% | 30% |

## What I tried

The machine was shared, and one binary gave from 53 to 91 µs. So pairs ran at once on different cores and then swapped. µs of CPU a call:

| change | without | with | kept |
| --- | --- | --- | --- |
| Updates and acks coded in place; the usual request kept off the heap | not timed alone | | yes: it is small |
| Collecting every four seconds, not every one (second machine, alternating) | 110, 83, 91 | 95, 109, 86 | no: three nodes held 1,000 MiB, not 600 |
| Huge pages for the heap, by `madvise`; skewed | 64, 54 | 60, 55 | no |
| the same, uniform | 81, 82 | 76, 72 | no: it needs the address of Go's heap |
| Profile-guided optimisation | 73, 67, 69, 59 | 69, 64, 68, 59 | no: 3%, and a build takes three more CPU minutes |
| A store layer found by hash, ordered only for scans, and caching what is read; skewed | 61, 70 | 60, 67 | no: `experiments/pebble-log/lazy-order.patch` |
| the same, uniform | 80, 106 | 79, 106 | no |

The hashed layer did what it was meant to: reads fell from 9% of the profile to 5%. But Pebble then had to sort each batch, and
the store's share went only from about 22% to 20%.

`baseline`, which already has the own log, against the result, alternating on a machine that ran nothing else
(`tagalong bench`, thousand calls/s). The first three of each had 5 s loads and collected every four seconds; the last three had 4 s loads.

| | baseline | after |
| --- | --- | --- |
| `counter/skewed/socket` | 43, 38, 33; 31, 35, 29 | 32, 42, 44; 29, 40, 36 |
| `counter/uniform/socket` | 30, 30, 35; 26, 35, 29 | 25, 23, 32; 30, 30, 27 |
| `counter/hot/socket` | 33, 34, 33; 25, 33, 27 | 23, 26, 38; 27, 29, 32 |
| `counter/skewed/http` | 27, 26, 23 | 27, 29, 31 |
| `counter/uniform/http` | 23, 22, 24 | 24, 25, 27 |
| `counter/hot/http` | 25, 25, 26 | 20, 21, 30 |

Over the WebSocket there is no gain to be seen, and the uniform case may have lost. HTTP to many groups gained about a tenth, which I put down to its leaner path.

## Wrong guesses

- That allocation was the cause. Each part that I made cheaper left the total alone. The top of the flat profile is first touches:
  map probes, a replica's links, the list of recent use. A call to one hot group costs 22 to 30 µs and one to 50,000 groups 80, in the same
  code; the difference is cache misses, and messages that a hot group shares among its calls.
- That the header was. Coding all messages and records is under 7% of the profile.
- That four cores were the limit. Three nodes take turns on one core each, and use about three.

What is left to try are designs, not tuning: one confirmation for all of a peer's reads rather than one for each group; a replica in one
block of memory; and several turn loops in a node, each with a share of the groups.

## Two gaps that going wide did find

**A forced move of an idle group took 700 ms** between nodes with no delay. A learner has caught up only once it answers an ask made
after its snapshot, and an idle group made none until the change was repeated: asking at once gave 298 ms. The rest was the new owner
finishing the change at leisure while the operator waited. It now takes 22 ms.

**A hot group copied itself over and over.** For the first 65 s all was well. Then it forgot eight seconds of request records at once,
some 240,000, which is several times the 4 MiB tail. Its seats were sent snapshots of about two million records at least five times in
the next minute. It now forgets every 50 ms, 256 records in 2 ms at most, and such a group's tail may reach 16 MiB. Three minutes gave
49,300 calls/s before and 51,400 after, one run each and within the noise; I did not count snapshots in the second.
