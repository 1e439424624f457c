# Where a saturated cluster's time goes

## The problem

The aim was twice etcd's calls on four cores, which allows some 45 µs of CPU a call. The first measurement of three nodes over the
WebSocket was 89 µs, and 70 with the store's own log. A first round of tuning missed the aim, and left Tagalong level with etcd.
A [second](#the-second-round) roughly doubled that; the result is among [the first release's figures](../measuring/first-figures.md).

A profile at 68 µs a call (skewed, 1,024 callers) had no peak:

| collecting and allocating | the store | the sandbox | system calls and scheduling | the rest: routing, core, coding, API |
| --- | --- | --- | --- | --- |
| 22% | 15% | 17% | 16% | 30% |

## The first round

The machine was shared, and one binary gave from 53 to 91 µs. So pairs ran at once on different cores and then swapped. µs of CPU a call:

| change | without | with | kept |
| --- | --- | --- | --- |
| Updates and acks coded in place; the usual request kept off the heap | not timed alone | | yes: it is small |
| Collecting every four seconds, not every one (second machine, alternating) | 110, 83, 91 | 95, 109, 86 | no: three nodes held 1,000 MiB, not 600 |
| Huge pages for the heap, by `madvise`; skewed | 64, 54 | 60, 55 | no |
| the same, uniform | 81, 82 | 76, 72 | not then: it needs the address of Go's heap |
| Profile-guided optimisation | 73, 67, 69, 59 | 69, 64, 68, 59 | no: 3%, and a build takes three more CPU minutes |
| A store layer found by hash, ordered only for scans, and caching what is read; skewed | 61, 70 | 60, 67 | no: `experiments/pebble-log/lazy-order.patch` |
| the same, uniform | 80, 106 | 79, 106 | no |

The hashed layer did what it was meant to: reads fell from 9% of the profile to 5%. But Pebble then had to sort each batch, and
the store's share went only from about 22% to 20%. A later design did gain, and huge pages were kept after all: see store-layout.md.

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

## The second round

This one ran on an 8-core virtual machine of its own, with the nodes on four cores and 1,024 callers over WebSockets. It still varied by a
fifth from run to run, and its host took about a tenth of the time. A skewed call began at 94 µs and 51 allocations, and a uniform one at 121 µs.

No part was over a fifth, so every part had to shrink. [The guest](../functions/guest-cost.md), [the store](../storage/store-layout.md), [the poller](one-poller.md) and
[the read's vote](../consensus/assent.md) have their own pages. The rest, in µs of CPU a uniform call; each run has two loads:

| change | without | with | kept |
| --- | --- | --- | --- |
| The entry reuses a call's memory, and caches no route that its own seat knows | not timed alone | | yes: the entry made about a quarter of the garbage |
| Replicas link to each other in order of use, an owner's links lie inside it, and a lookup reads all their cache lines at once (pairs at once, on three cores each) | 114, 99; 102, 95 | 109, 95; 96, 87 | yes |
| An open-addressed table of replicas in place of Go's map | 93, 94; 80, 75; 84, 75 | 86, 87; 77, 76; 84, 71 | yes, narrowly |
| Huge pages | 87, 89; 86, 87 | 89, 72; 83, 78 | yes |
| A goroutine sends frames when the node is a millisecond behind | 86, 87; 77, 76; 84, 71 | 87, 75; 80, 81; 87, 75 | no |
| A turn ends after 1.5 ms | 71, 69; 75, 70 | 79, 67; 79, 67 | no |
| the same after 0.4 ms | | 79, 76; 83, 70 | no |

The last three rows were aimed at the fourth core. The nodes use about 3.2 of the 4, and each is in a turn three quarters of the time. I guessed that calls travelled
in convoys, with one node busy and two waiting, and that shorter turns would break them up. They only added system calls, and calls/s didn't rise.
Putting the data in memory didn't raise them either, so it isn't the disk. I don't know what it is.

I left out one trick on purpose. A guest is a pure function of what the host tells it, so a read that meets the same values could be answered from a
table. That would skip the function in half of this benchmark, and say nothing of other work.

An owner at rest now shares its committed header with its replica, and a ballot's hop is 32 bits. A replica takes 576 bytes and an owner about 1,100 more.

Left to try: several turn loops in a node, each with a share of the groups; and reading all of a frame's names first, to fetch their replicas together.

## Two gaps that going wide did find

**A forced move of an idle group took 700 ms** between nodes with no delay. A learner has caught up only once it answers an ask made
after its snapshot, and an idle group made none until the change was repeated: asking at once gave 298 ms. The rest was the new owner
finishing the change at leisure while the operator waited. It now takes 22 ms.

**A hot group copied itself over and over.** For the first 65 s all was well. Then it forgot eight seconds of request records at once,
some 240,000, which is several times the 4 MiB tail. Its seats were sent snapshots of about two million records at least five times in
the next minute. It now forgets every 50 ms, 256 records in 2 ms at most, and such a group's tail may reach 16 MiB. Three minutes gave
49,300 calls/s before and 51,400 after, one run each and within the noise; I did not count snapshots in the second.

## Before and after the second round

Thousand calls/s over the WebSocket, in three alternating runs with the generator of [the first comparison](../measuring/first-figures.md):

| | ab3f72a | after |
| --- | --- | --- |
| skewed | 27, 28, 27 | 63, 67, 61 |
| uniform | 23, 22, 23 | 52, 54, 57 |
| one key | 39, 36, 36 | 66, 62, 63 |

## The third round

On a 32-core virtual machine, one binary gave from 71,000 to 100,000 calls/s within a quarter of an hour. So I judged small changes by their share of a profile.

| change | measure | without | with | kept |
| --- | --- | --- | --- | --- |
| Small writes enter the store's layer 64 at a time, and their places are fetched together | the store's writes, of an HTTP profile | 7.0, 7.5% | 4.8% | at first; [timed alone](cold-calls.md#batched-writes-to-the-layer), no |
| An HTTP answer is written with no header map; tickets are reused, and the read deadline moves once a second | the adapter, less its turns and `send` | 18.3% | 14.1, 16.4% | yes |
| A busy loop starts a turn once a millisecond at most, for larger batches (`experiments/paced-turns`) | thousand calls/s: WebSocket skewed, uniform; HTTP the same | 103, 88; 60, 60 | 91, 81; 62, 62 | no |
| `GOMAXPROCS=2` for each node | thousand calls/s, skewed: WebSocket; HTTP | 70, 59; 41, 41 | 60, 69; 35, 41 | no |

Together they are lost in the noise. Thousand calls/s in five alternating runs of `tagalong bench CASE --duration 8s`, on a machine that ran nothing else:

| | db70c67 | after |
| --- | --- | --- |
| `counter/skewed/http` | 54, 45, 42, 47, 65 | 50, 51, 62, 60, 71 |
| `counter/uniform/http` | 53, 44, 39, 58, 62 | 42, 40, 48, 56, 62 |
| `counter/skewed/socket` | 79, 63, 61, 74, 91 | 68, 68, 82, 81, 93 |
| `counter/uniform/socket` | 69, 58, 68, 69, 87 | 59, 57, 67, 82, 88 |
| `level/causal/http` | 31, 40, 42, 42, 50 | 47, 32, 41, 47, 43 |

An HTTP call costs 20 to 30 µs more than one over the WebSocket, and about 11 of them are the one `send` for its answer, which on loopback includes the
caller's receiving. Reading kept connections from one poller might save 7% of a call, by the profile. I didn't build it: a reader may block on
a token or on TLS, so the gain would be for plain text alone.

## A resident group's bytes

`tagalong bench idle/resident` gave 1,187. Groups on the same nodes now share their list of seats, and a store that has gone quiet has Pebble flush, which had kept
up to 8 MB of batches: 1,105. Then a replica's hint and tail went behind pointers, as few groups have either, which took it into the next smaller size class: 1,019.
What is left, for each replica, is 512 of its own, a third of an owner's 640 and of its tenant's 320, and about 40 each for the table and for cached routes.

## Later rounds

`tagalong bench` with `--duration 3s`, `315ce39` and the first release taking turns three times. A write's p99 in ms, median (range); [the rates](../measuring/district-runs.md#saturated) are elsewhere.

| `counter/…` | `315ce39` | `da3cb78` |
| --- | --- | --- |
| `skewed/socket` | 65 (44-151) | 38 (36-43) |
| `uniform/socket` | 64 (43-187) | 48 (46-65) |

Each round of `experiments/peers/run.sh`, with Tagalong at `3809a04`. [The rounds against etcd 3.7.5](all-cores.md#three-nodes-on-four-cores) came later.

| | Tagalong | etcd 3.4.16 | NATS KV 2.15.3 |
| --- | --- | --- | --- |
| thousand calls/s, skewed | 42, 48, 44 | 15, 15, 17 | 62, 61 |
| uniform | 45, 43, 48 | 15, 16, 14 | 48 |
| p99, skewed, ms | 75, 65, 67 | 140, 144, 131 | 47, 50 |
