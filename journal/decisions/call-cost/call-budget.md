# What a call costs inside the nodes

**Problem.** At 500 calls/s an edge, a call took 3.6 times the CPU of a skeleton that only keeps the promises, and no function was over 1%
([cold caches](cold-calls.md)). Wall time on the test machine varies by more than most changes gain, and it has no cycle counters.

**Result.** Allocations are halved, and the nodes' own code runs 18% fewer instructions. That code is about a quarter of an edge's CPU,
so this is some 5% of a call. **It is not the way to twice the skeleton**: the larger part is wake-ups, sockets and syncs.

## Counting

`internal/tools/callcost` runs six edges and three regionals, on real stores, in one thread with a made-up clock. It plays the game's mix at
500 calls/s an edge. Sockets, TLS, the sandbox and the wait for the disk are left out, and each event has a turn of its own.
Counts repeat to three digits, except bytes allocated, which include Pebble's. A test holds a call to them.

```sh
go test ./internal/tools/callcost -bench . -benchtime 20000x
```

Each figure is for one call, summed over its entry, owner and followers. The first two columns give da3cb78, then the tree before this work, then after.

| call | allocations | KB allocated | messages | bytes sent | syncs | store reads; writes | bytes stored |
| --- | --- | --- | --- | --- | --- | --- | --- |
| strict write | 65, 75, **29** | 8.1, 8.6, **5.7** | 9.1 | 1,550 | 1.0 | 2.0; 26 | 2,150 |
| strict read | 29, 30, **21** | 2.2, 2.5, **1.8** | 5.1 | 440 | 0 | 1.0; 0 | 0 |
| bounded write | 104, 115, **53** | 10.3, 11.2, **7.1** | 12.7 | 2,060 | 2.0 | 2.1; 33 | 2,720 |
| bounded read | 19, 20, **11** | 2.1, 2.3, **0.8** | 0.9 | 90 | 0.01 | 1.0; 0.2 | 12 |
| causal write | 127, 129, **51** | 14.4, 15.4, **8.6** | 5.8 | 1,250 | 1.0 | 2.9; 20 | 1,680 |
| causal read | 18, 19, **10** | 1.8, 2.2, **0.5** | 0.8 | 70 | 0 | 1.0; 0 | 0 |
| **the game** | 69, 74, **33** | 7.9, 8.8, **5.4** | 6.5 | 1,020 | 0.7 | 1.9; 15 | 1,120 |

About 0.7 messages of each row renew copies, whatever the calls are. The skeleton sends about 0.4 KB and stores 0.46.

Cachegrind gives the rest: 600 players, a run of 6,000 calls less a run of none, the benchmark's own work included.

| a call of the game | da3cb78 | before | after |
| --- | --- | --- | --- |
| instructions, thousands | 153 | 168 | 137 |
| lines of code that miss a 32 KiB cache | 3,330 | 4,040 | 3,790 |
| lines of data that miss one | 1,610 | 1,830 | 1,560 |
| lines that miss 512 KiB | 910 | 1,040 | 860 |

Checksums, ordered writes, the intake and quicker failure detection had added 9% of instructions, and 21% of code lines. The instructions and
the data are won back. **The code lines are not**, nor are 1.3 writes a call: the census now holds a sum of all seat records, so each turn that stores a seat stores it too.

## What each step gained

| step | allocations | KB |
| --- | --- | --- |
| before | 73.8 | 8.8 |
| A replica is its own reader of keys; decoded names share their frame; scratch space for the census and causal writes | 51.1 | 7.8 |
| Frame headers on the stack; a copy answers in its request's memory; renewals and pushes share rooms | 44.6 | 6.9 |
| One reused `trip` for a call at its entry, in place of `viaCopy` and `viaOwner` | 43.1 | 6.4 |
| A write is encoded once, as a `Batch` that followers apply from the frame; an update is decoded in its own memory | 36.3 | 5.8 |
| An owner's four links in one object; drafts used again; no queued work after a plain commit | 33.1 | 5.4 |

**The largest single item was waiting.** A write's lazy updates are answered some ten ticks later, and each tick fetched the replica and its links
to find nothing due. Each 75 ms the keeper also looked every copy's function up in the catalog. Ticks were 18% of the benchmark's profile, and are 10%:
the table's fell from 8.4 to 2.9%, and the keeper's from 7.4 to 4.9%. A replica now counts down the ticks that it may pass (`core/rest.go`).

Three small changes were not measured alone: a table of recent peers in front of the map, a round trip worked out once a tick (3% of the profile before),
and no lock on a layer that no snapshot shares (4% before, part of which was surely the wait for the write's own cache misses).
The benchmark took 94 µs a call before and 70 after the fourth step, in one run of 150,000 calls each. Other runs of one binary differed by as much.

## Collections

An edge with 170 MB live collected each 16 s at 400 calls/s. In `GODEBUG=gctrace=1` of six such edges, 61% of the marking ran on idle cores,
34% on the one worker that Go sets aside, and 5% in assists. Go has no setting for idle workers. But its pacer uses none in the collection
that it starts after two minutes without one.

| option | verdict |
| --- | --- |
| Fewer threads | With two, the marking worker takes turns with the loop. Not tried |
| Reach into the runtime to shorten those two minutes | Needs a private variable. No |
| Let any heap grow by two minutes' garbage | Hundreds of MB for each node of a demo, whose collections harm nobody |
| Let a heap grow by twelve times what it has to mark beyond 16 MiB, up to a quarter of the budget | Built, and then taken out: `experiments/roomy-heap` |

An edge with 92 MB live then collected at 609 MB, where one with 168 had at 317: three and a half times the garbage for each collection. The largest edge's peak
rose from 543 to 721 MB. Both runs (`replay steady`, 20,000 players on six edges) were starved of CPU by other work, so only these sizes say anything.
That an edge at 500 calls/s now lasts about two minutes is worked out from its rate of allocation, not seen.

The price is up to 512 MB more of a 2 GB edge, which the system could have used to cache the store. A busy edge still outruns two minutes, and
its collections, though fewer, still take every idle core. **Late calls in a second with a collection were not measured**: the machine was too busy.

On a quiet district the largest edge then took 869 to 935 MiB, where it had taken 569 to 702, and the quietest seed had 440 calls late from queueing, where it had had 322.
Other changes came between those runs, so that shows no harm, but it shows no gain either. At saturation (`tagalong bench counter/skewed/socket --duration 4s`, busy machine, in turns) it gave
69,400 and 72,000 calls/s, and 66,800 and 76,900 without. So the collector is steered as before, and the goal for seconds with a collection is still open.

## Cold groups

A read that waits for the device held up the whole loop. To load every cold group on another goroutine would cost two wake-ups, where a load from
the system's cache can take 15 µs. So the store times its seeks, and is *slow* while 8 of 64 take over half a millisecond; a thread that loses its core
should slow far fewer. Only then does a call or an update for a group that isn't in memory wait for a prefetch (`core/load.go`).

The prefetch only warms caches, and the loop still does the real read. So it can't give an old state, and to the protocol it is a message that came late.
Half of the simulator's seeds have such a disk. A store's test shows that no device read is left for the turn. I have no figure from a cluster on a slow device.
Elections, sweeps, the patrol and request records still read on the loop.

## What is left

In the benchmark's last profile: writes into the store's layer 18%, coding 13%, ticks 10%, finding the replica 7%, allocation 5%. The rest is flat.

- **Smaller updates.** The header is about 125 of an update's bytes, and coding it is 4% of the profile, half of that for seat records. Sending
  only what has changed would need the follower's header to be right, where today each update stands alone. I judged 2% not worth that, and didn't build it.
- **Fewer lazy messages.** One cumulative answer for a peer would save about 1.3 messages of 6.5 and no frame. All answers together are 5% of the profile. Not built.
- **Lanes.** In a `perf` profile of real edges at 500 calls/s, the node and its guests were 30% of the process: ends of turns 15, frames 9, calls 7.
  The kernel was 42%. Lanes would divide only that 30%, so at this load they gain nothing. At saturation the node, its store and the guests were about three quarters
  at da3cb78, which bounds four lanes at 2.3 times the peak. Not built.

## Wrong guesses

- That the checksums' hashing was what the day's work had cost. It is 77 ns a write. Storing the census, with three allocations each time, cost more.
- That halving allocations would go far. `mallocgc` was 7% of the benchmark and 4.4% of a real edge.

## A second count

After [waiting frames](spare-frames.md) and [fewer scans](../storage/store-limits.md), a call of the game in the budget's test is 2.88 frames where it was 3.19, 730 bytes where it was 830, and 5.0 turns where it was 5.3.
**Its CPU beside the skeleton did not fall.** Four edges on two cores of a machine whose load was 30 to 40; designs take turns; median (range) of three rounds, in µs.
"Before" is 0ae75c0, and "after" holds all other work since then too.

| calls/s an edge | skeleton | before | after | wake-ups; frames, before and after |
| --- | --- | --- | --- | --- |
| 500, at d9b9977 | 193 (184-229) | 556 (479-559), 2.9 times | 566 (412-585), 2.9 times | 3.1, 2.4; 2.98, 2.64 |
| the same, paced in spite of misses | | | 503 (396-545), 2.6 times | 1.9; 2.40 |
| 500, at a369d8d | 237 (191-243) | 536 (494-590), 2.3 times | 577 (541-600), 2.4 times | 2.8, 2.8; 2.61, 2.55 |
| 2,000, at d9b9977, which saturates those cores | 95 (84-99) | 218 (210-218), 2.3 times | 220 (217-237), 2.3 times | 0.6, 0.7; 0.74, 0.63 |

In the skeleton's city a twin has under 2 ms to spare, and no run lasts long enough to forget a record or move many groups. So little of that work could show there, and rounds differ by more than I expected of it.

The budget at a369d8d. Shares are from one profile of `replay steady`, scaled to the 577 µs. The floor is the [earlier estimate](paced-turns.md#the-budget-of-a-call).

| | share, % | µs | floor, µs | what would close the gap |
| --- | --- | --- | --- | --- |
| the node's logic | 24 | 140 | 0 | No part is over 4%. It is cache misses on replicas, links and code |
| sleeping, waking and polling | 21 | 120 | 55 | Pacing, which costs calls their spare time |
| frames: sending 10, receiving 7 | 17 | 95 | 30 | The same; or a smaller quorum, which weakens a promise |
| the sandbox | 16 | 90 | 90 | It was 11% at 0ae75c0. I didn't trace that |
| starting and ending syncs | 9 | 52 | 45 | |
| clients | 8 | 46 | 30 | |
| the store's layers and reads | 4 | 25 | 0 | |
| compaction and collection | 2 | 10 | 0 | |

The lines that the skeleton has too come to 1.7 times its whole cost. So **1.5 times is out of reach without pacing even if the node's logic were free**, and pacing is off wherever one call in a thousand misses narrowly.
It was also off whenever any peer had lately been out, which in a large cluster is always. Now a distant peer's outage counts for 2 s.

Left alone: the 28 allocations, since all of `mallocgc` is under 4% and no site makes over an eighth of them; and profile-guided optimisation, which [gave 0 to 5%](one-poller.md) for three minutes of each build.
Making huge pages a piece at a time didn't shorten a test loop's worst turn: 4 to 8 ms, against 2 to 5 for 256 MB at once.

The budget of reads went from 2.1 to 2.8 a call when the index of ends became exact ([why](../../bugs/serving/deleted-keys-pass-group-limit.md)). A call takes 2.6.
It went on to 6.9 when followers began to check each update against its checksum ([why](../../bugs/disks/wrong-checksum-reaches-every-replica.md)). A call takes 5.8.
The fixes since the second release took a call from 28.3 allocations to just over 34, which was the limit. That is now 38. The rise wasn't split among them.
The budget of frames went from 3.1 to 3.4 when a causal write among five voters began to need two buddies ([why](../../bugs/causal/two-of-five-disks-lose-saved-causal-write.md)). A call takes 3.15, where it took 2.88.
With causal writes [at the owner](../bounded-and-causal/causal-writes-at-the-owner.md) a call takes 28.7 allocations, 3.05 frames, 4.7 reads and 0.71 syncs. Their budgets are now 32, 3.3, 5.5 and 0.76.
The budget of bytes sent went from 860 to 880 when presence's keys got [stamps](../bounded-and-causal/writes-in-a-cut.md). A call takes 868.

It went to 900 when headers got [the date of their last write](../../bugs/backups/restore-undoes-cut-off-writes.md), by which a restore and a complete feed tell what cut-off edges saved after an operator's act. A call takes 887.
The game's writes now carry a nonce, as real clients' do. That showed [a read of Pebble for each write](absent-fence.md), so such *seeks* have a budget of 0.1. It also costs half an allocation a call, for the fence's key: 30.5 in all, of 30.6. With no nonces it is 29.99, and the budget was 30.
Two rare paths had every call put a variable on the heap: a page of the catalog, and the token of a call that waits for its function. Without them a call takes 29.5 allocations, 5.6 messages, 3.12 frames and 0.71 syncs. Their budgets are now 30, 5.8, 3.2 and 0.73.
