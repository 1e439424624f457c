# The first release's figures

These were the pages on performance and throughput at `da3cb78`. "Present" and "today" mean that release. [The docs](../../../docs/performance.md) have the newer figures.
Its on-time shares leave births out, which flatters them by about 0.25 points.

Three of its statements were wrong, and are corrected below:

- It said that 20 million groups were never reached. An earlier build reached them, and was 1.5% on time.
- "Seven runs of eight" pooled three builds and two kinds of city, and left out a run of 99.12% while counting that build's passes.
- The ratios to etcd and NATS left out the one-key rows. The WebSocket column came from a changed copy of the generator that was not kept, so it can't be repeated.

## Performance

The figure that matters is the **on-time share**: calls answered correctly within 30 ms of their scheduled time, radio included, over all
calls scheduled. [Replay](../../../docs/internals/replay.md) defines it, and lists what is assumed about players and links. [Throughput](#throughput) has the
comparison with other systems.

| far city | nodes | calls/s | cores | on time | goal of 99.5% |
| --- | --- | --- | --- | --- | --- |
| [one metro](#one-metro) | 35 | 3,000 | 8 | 99.72 and 99.85% | met |
| [town](#town) | 105 | 15,000 | 32 | 99.22 to 99.76% in eight runs; 34 to 50% on [a starved machine](#a-starved-machine) | met in one of the newest build's two |
| [the town's nodes at Lanternfield's load](#full-size) | 105 | 48,000 | 120 | 96.2% | missed |
| [1,240 nodes, a tenth of the groups](#full-size) | 1,240 | 600,000 | 1,488 | under 69% | missed |

Nodes and the generator shared virtual machines in all of these, where a real edge has four cores to itself. No run has given each node its own machine.

### Method

Start a new cluster for each run, and use a seed that nothing was tuned on. Each figure is one run unless it says otherwise. The check
found no violation in any run, except the one of [1,240 nodes](#full-size). The town and the scenarios marked † are of the present release, or of a build shortly before it; the other figures are of `db70c67` or earlier.

**Time that a virtual machine's host takes away costs more than any placement gains**:
a tenth of it makes 5 to 7% of calls late. So figures come with that share: `vmstat`'s steal, or the host's own count.

```sh
tagalong up --city far-town --placement follow --dir town &
tagalong replay commute --dir town --seed 101 --report commute.json
```

### Town

100,000 players, 500,000 groups, five minutes. All 105 nodes and the generator share one 32-core AMD EPYC virtual machine and one disk, and keep it 60 to 85% busy.
Four such machines, A to D, ran these; compare rows only within one.

| city | placement | machine, seed | stolen, % | on time, % | personal strict | strict writes | first at a new cell | worst 10 s | mean without radio, ms | moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| far | **follow** | A, 911 | 0 | **99.69** | 99.50 | 99.45 | 99.38 | 97.5 | 5.8 | 79,938 |
| far | **follow** | A, 912 | 0.1 | **99.22** | 98.95 | 98.76 | 98.57 | 91.8 | 6.4 | 78,623 |
| far | static | A, 911 | 1.2 | 99.32 | 98.92 | 98.70 | 98.66 | 97.9 | 6.7 | 26,383 |
| far | greedy, for two minutes | A, 911 | 0.1 | 82.30 | 77.63 | 74.13 | 76.16 | 49.8 | 14.2 | 197,703 |
| far | regional, for one minute | A, 911 | 0.1 | 0 | 0 | 0 | 0 | 0 | 23.0 | 113 |
| far, mixed edge sizes | **follow** | B, 902 | 0.1 | **99.63** | 99.49 | 99.36 | 99.20 | 98.1 | 6.2 | 66,840 |
| far, mixed edge sizes | **follow** | B, 903 | 0.1 | **99.71** | 99.59 | 99.55 | 99.23 | 98.6 | 6.1 | 73,063 |
| far, mixed edge sizes | **follow** | B, 904 | 0.1 | **99.76** | 99.68 | 99.64 | 99.42 | 98.9 | 6.1 | 74,393 |
| far | **follow** | C, 801 | 0 | **99.51** | 99.27 | 99.16 | 99.03 | 97.8 | 6.4 | 71,811 |
| far | **follow** | C, 802 | 0 | **99.61** | 99.47 | 99.36 | 99.15 | 98.7 | 6.2 | 80,742 |
| far | **follow** | C, 803 | 0 | **99.72** | 99.61 | 99.55 | 99.40 | 98.5 | 6.2 | 72,429 |
| far | static | C, 802 | 0 | 99.57 | 99.30 | 99.20 | 99.04 | 98.2 | 6.3 | 22,430 |
| far, plain HTTP for 100 s | follow | D, 704 | 0.1 | 98.68 | 98.64 | 98.59 | 95.19 | 97.5 | 9.8 | 12,968 |
| near | **follow** | A, 911 | 0.7 | **99.30** | 99.03 | 98.78 | 98.69 | 95.3 | 5.9 | 79,508 |
| near, mixed edge sizes | **follow** | A, 911 | 0 | **99.71** | 99.59 | 99.52 | 99.48 | 98.6 | 5.4 | 77,514 |
| near | regional, for two minutes | A, 911 | 0 | 99.73 | 99.71 | 99.62 | 99.76 | 99.3 | 12.7 | 340 |

Machine A ran commit `a8324d9`, B `6d736a4`, and C and D `8c58d2a`.

A ninth far run, of `8c58d2a` with mixed sizes, had 99.12%. The newest build, `a8324d9`, reached 99.5% in one run of two. The other had over a third of its late calls in ten seconds, in which its largest edge went out twice.
The goals of 99.9%, for personal groups and for the near city, are missed: a player's own cell going out, or a group's owner,
alone makes 0.07 to 0.18% of calls late. So is that of a fifth of `static`'s late calls. `follow` has a fifth or less of its misses for a wrong place, but the other causes
outweigh that one, and on a quiet machine the two are close. `static`'s moves are groups going back to an edge after its outage.

| late calls in the far city, of 4.6 million | queueing | own cell out | generator's lag | owner out | wrong place | far quorum | cold route | out of reach |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| follow, seed 911 | 5,366 | 4,539 | 516 | 1,635 | 628 | 932 | 381 | 223 |
| follow, seed 912 | 19,096 | 6,870 | 4,158 | 1,464 | 1,135 | 1,472 | 1,102 | 384 |
| static, seed 911 | 10,915 | 6,691 | 4,745 | 2,017 | 5,167 | 936 | 348 | 488 |

An all-knowing placement on idle machines would reach 99.99% or more. Under `follow` a call cost the nodes 0.91 to 1.07 ms of CPU, the largest edge peaked at 587 MiB, a call whose owner was
out took 102 to 207 ms at p99, and a birth 76 ms. Much of the queueing is for [the one disk](../storage/shared-syncs.md).

#### A starved machine

A host that takes a fifth of the time leaves the town less CPU than its load needs. Most calls are then late, by up to 8 s, but they are answered, and rightly.
These ran in turn on one such machine; the later build is one shortly before `8c58d2a`.

| seed | `db70c67`: stolen, % | on time, % | answered, % | later: stolen, % | on time, % | answered, % |
| --- | --- | --- | --- | --- | --- | --- |
| 801 | 20 | 67.0 | 98.7 | 25 | 34.5 | 99.999 |
| 802 | 22 | 32.8 | 47.9 | 23 | 38.6 | 99.99 |
| 803 | 18 | 46.8 | 77.7 | 18 | 49.6 | 99.998 |

Groups move nearly twice as often as usual meanwhile, which adds to the load.

### One metro

The northern metro of the town's city file, 32 edges and 3 regionals, on one 8-core AMD EPYC virtual machine with the generator. Each edge has
three fifths of its load in town: at the full 5,000 calls/s the machine queued (93.7 to 99.3% in four trials of 30 s, two of them with about 5% stolen).

```sh
tagalong replay commute --size town --players 20000 --rate 3000 --duration 5m --seed 211
```

| city | placement | on time, % | personal strict | strict writes | first at a new cell | worst 10 s | mean without radio, ms | moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| far | **follow** | **99.85** | 99.76 | 99.76 | 99.50 | 98.9 | 5.4 | 13,415 |
| far | **follow**, on another machine | **99.72** | 99.56 | 99.55 | 99.26 | 98.3 | 5.6 | 12,961 |
| far | static | 99.73 | 99.56 | 99.54 | 99.29 | 98.0 | 5.9 | 5,704 |
| far | greedy | 79.34 | 74.88 | 73.75 | 74.48 | 38.4 | 16.4 | 110,983 |
| far | regional | 0 | 0 | 0 | 0 | 0 | 22.4 | 47 |
| far | follow, plain HTTP (`--http`) | 97.83 | 97.32 | 97.35 | 94.70 | 93.8 | 11.4 | 8,401 |
| far, mixed edge sizes | follow | 99.75 | 99.63 | 99.63 | 99.32 | 98.6 | 5.5 | 14,294 |
| near | **follow** | **99.85** | 99.76 | 99.77 | 99.77 | 99.0 | 4.8 | 10,219 |
| near | static | 99.84 | 99.76 | 99.76 | 99.77 | 98.9 | 5.3 | 6,223 |
| near | greedy | 77.91 | 73.98 | 72.89 | 72.76 | 23.2 | 18.9 | 116,550 |
| near | regional | 99.85 | 99.83 | 99.80 | 99.85 | 99.6 | 12.3 | 273 |
| near, mixed edge sizes | follow | 99.59 | 99.40 | 99.38 | 99.36 | 98.3 | 5.1 | 10,340 |

Every run passed the check. The host took at most 1.3% of the machine's time (`vmstat`'s steal); a first run of far `follow` lost 3.9%, gave 99.51%, and was repeated twice.
The rows come from four machines, which differ by as much as `follow` and `static` do; the first and third rows share one. `greedy`'s moves overload the machine.
One edge of 32 is always out, which is 3.1% where the town has 2%. Plain HTTP loses most where the player's own cell is out.

#### Where following pays

![Late calls by the distance to a regional, by the radio's delay, and by the length of outages](sweeps.svg)

- **Edges pay** once a regional is more than about 10 ms away. Up to there, `regional` has the fewest late calls.
- **Following adds little to `static`**, since most of a 30 km metro is within reach of a player's first edge. With a regional 20 ms away it saves 18 to 45% of the late calls unless the radio is slow; at the other distances the two are within a fifth of each other. Points below 0.03% rest on fewer than 20 late calls.
- **Nothing helps a slow radio.** From a median of 10 ms with this tail, most late calls are out of any placement's reach.
- **Short outages cost most**, since it is their start that makes calls late.

Each point is `commute --size town --players 3000 --rate 450 --duration 150s --speedup 12 --seed 222` in the far metro with one setting changed, so travellers go as far as in the
table and an outage of 10 minutes outlasts the run. `regional` ran alone for 30 s. `follow` and `static` ran side by side on one machine, so the first and last 5 s of every run are left out:
there one's seeding or final reads made up to 45% of a second's calls late in the other. Three clusters at once overloaded the machine (93.8% for `follow`), and those runs are not drawn.

#### Other scenarios

Each had one such machine and seeds from 231 to 270, or where marked † a 32-core one and seeds from 602. Every run passed the check.

| scenario | result | goal |
| --- | --- | --- |
| `handoff --duration 40s`, `far-demo`, three runs† | a move adds 6.4, 6.6 and 6.9 ms at p99, between owners 6.6 ms apart; no call fails. The first call to meet a move must wait for the old owner's state | one round trip: met in two |
| `failover --duration 60s`, `far-demo`† | the next answer comes after 109 ms at the median, 124 ms at most | 200 ms: met |
| `steady`, `far-town` with links of 100 Mbit/s, 90 s† | 99.85% on time with 1.4% stolen, no takeover | no takeover: met |
| `blackout`, `far-town`, 120 s† | 99.58%; every call answered; the longest stall of a group was 34 ms; full strength at the end | 1 s: met |
| `dither --players 10000 --rate 1500 --duration 300s`, `far-town`, beside `greedy` on one machine† | 99.08% with 4,467 moves and one takeover; `greedy` has 98.12% with 112,976. Leavers' first call is 90% on time, their fifth 96% and later ones 99.95%. At the town's full load their leaving saturates the machine: 89.7% | a twentieth of the moves, and followed within a few calls: met |
| `surge`, as `steady` above† | p99 of 26.6 ms against `steady`'s 26.4, while copying 1.3 GB; 246 takeovers with no fault, with 1.7% stolen | 2 ms more: met |
| `hotspot`, `far-demo`† | 99.96%; 395 MiB of 2,048; nothing lost | 99.9%: met |
| `hotspot --group-bytes 86000`† | 99.96% with twice as much state as memory; 808 MiB | 99%: met |
| `chaos --duration 5m`, `far-demo`, 20 seeds, five at a time | no violation in 2.7 million operations; at least 99.6% answered in each | met |

#### Recorded movement

`replay flaky --trace FILE --players 200 --rate 1000 --duration 60s --seed 202` in the far metro, on public traces that are not part of this project.

| trace, converted | credit | follow | static | greedy | regional |
| --- | --- | --- | --- | --- | --- |
| Liverpool's bus route 14 | UK Bus Open Data Service, Open Government Licence | 99.968 | 99.990 | 99.73 | 0 |
| Canberra's tram timetable, 07:30 to 08:00 | Transport Canberra and Canberra Metro Operations, CC BY 4.0 | 99.963 | 99.864 | 98.65 | 0 |
| delivery workers (GOAL) | Eftelioglu, Wolff, Nimmagadda, Kumar and Roy Chowdhury, 2022, CC BY 4.0 | 99.997 | 100 | 99.99 | 0 |
| two GPX recordings | Tomo Krajina, Apache 2.0 | 99.965 | 99.886 | 99.74 | 0 |

### Full size

**One early run reached Lanternfield's size, and was 1.5% on time.** On the next attempt, seeding its 20 million groups stalled at the regionals' machines, so the larger run below has a tenth of its players and groups.
Both are of `commute` in the far city, [spread over](../../../docs/internals/replay.md#a-test-city-on-several-machines) 8-core virtual machines whose traffic passes through a user-space tunnel.
Each edge machine also played its own cells' players. [The journal](scale.md) has the bottlenecks.

| | 105 nodes | 1,240 nodes |
| --- | --- | --- |
| machines for edges, and for regionals | 13 and 2 | 165 and 21 |
| `replay commute` with | `--size lanternfield --players 320000 --rate 48000 --duration 90s --seed 8` | `--players 400000 --rate 600000 --duration 150s --seed 101` |
| groups | 1.6 million | 2 million |
| faults besides edges going out | none | at 94 s a machine with two regionals destroyed; at 112 s the power cut to another; at 132 s a metro cut off for 10 s |
| on time | 96.2% | 68.8%, leaving out two of 165 generators, whose calls were nearly all late. The median generator had 96.3% |
| answered | 100% | 87.0% |
| the generator's lag at p50 and p99 | 0.1 ms, 2.5 ms | 0.1 ms, 68 s: five generators were overloaded |
| CPU a call | 687 µs | 636 µs |
| the largest edge | 967 MiB | 1,362 MiB |
| the machines, seen from inside | edges' 44 to 68% busy; 14% stolen on the one that we looked at | edges' 22 to 86% busy, and up to 32% stolen, in a sample of 19 |
| moves a minute | 17,000 | 313,000 |
| back to full strength | at once | not by the end, a minute after the machine was destroyed; 152,000 seats had been replaced |
| check of a 1% sample, and of all totals | passed | **failed**. No total is below its acknowledged writes. What was flagged fits the two missing records, but for [one group that had no quorum](../old-disks/old-disks.md#a-restart-beside-a-destroyed-node) at the end |

An idle node costs no more in a larger cluster. These are real processes on one 32-core virtual machine (`tagalong up --city far-96`, and `far-400`), with ten groups
born at each node, measured once over 12 s. [The simulator](../../../docs/internals/checking.md#the-simulator) shows the same of its traffic at 1,240 nodes.

| nodes | an edge: share of a core | frames a second | memory | a regional: share of a core | frames a second | memory |
| --- | --- | --- | --- | --- | --- | --- |
| 105 | 0.33% | 8.2 | 55 MiB | 0.50% | 14.5 | 61 MiB |
| 413 | 0.24% | 8.2 | 59 MiB | 0.49% | 23.6 | 79 MiB |

On that machine, with 27 nodes and groups of 64 bytes, a birth cost the regionals 129 µs of CPU at 0.3 million groups and 156 µs at 3.1 million.

### What players' connections cost an edge

Ten thousand players attach to one 4-core edge, stay idle for 20 s, then make 1,500 calls a second between them. The calls are
bounded reads that the edge answers itself, without TLS. Players with their own connections each have a JWT. CPU and memory are the whole
edge process's, in one run on a quiet 8-core AMD EPYC virtual machine.

```sh
go test ./client -run '^$' -bench PlayersAtAnEdge -benchtime 1x
```

| players use | resident memory each | CPU to join and call once | CPU while idle | CPU a call |
| --- | --- | --- | --- | --- |
| a WebSocket each | 34 KiB | 427 µs | 3.2% of a core | 157 µs |
| an HTTP connection each | 36 KiB | 289 µs | 1.9% | 215 µs |
| one shared WebSocket, as in `replay` | 1.3 KiB | 23 µs | 1.1% | 64 µs |

A standby socket costs its edge the same memory again. `replay` shares sockets, so its figures leave out about 90 µs a call and
320 MiB at an edge with 10,000 players.

### An idle node

`tagalong bench idle --duration 10s` makes 100,000 groups on three regionals, lets the nodes settle, and reads their CPU time over
10 s. These are three runs on a quiet 8-core AMD EPYC virtual machine.

| the groups are | share of a core, a node | resident memory |
| --- | --- | --- |
| in memory, as for 3 minutes after their last call on a node with no other work | 0.34 to 0.39% | 196 to 199 MiB |
| on disk, after a restart, which takes 129 ms | 0.38 to 0.47% | 43 to 56 MiB |

## Throughput

How many calls a machine can serve, beside other systems and feature by feature. [Performance](#performance) covers the on-time share.

On four cores, with one generator, Tagalong served 2.3 to 2.8 times etcd's calls over the WebSocket, and 0.9 to 1.6 times NATS's. Over HTTP it served 1.5 to 2.2 times etcd's.
`tagalong bench`'s figure for one key is 1.8 times etcd's and 0.75 times NATS's, but those divide one generator's figure by another's.

Figures are from a 32-core AMD EPYC virtual machine on a shared host. *Busy* means that other jobs loaded its other cores and its disk.
**The same binary varies by up to a half from run to run there**, so read the ranges.

### The benchmark command

```sh
tagalong bench                                    # the counter workload, through each interface
tagalong bench counter/hot/socket --duration 3m   # one case; --list names them
tagalong bench all
```

Each suite starts its own cluster, one process a node, with no injected delay. On Linux all nodes share `--cores` (4) and the load
runs on the rest. Nothing is switched off: three synced replicas, TLS between nodes, the metered sandbox, a request ID on each write.

The workload is a counter a group, half `kv.add` and half `kv.count`, over 50,000 groups chosen by Zipf 1.1 (*skewed*) or uniformly.
Each of 1,024 callers keeps to one entry, so two calls in three are forwarded. Each answer must lie between what was acknowledged
before it and what has been sent, as far as its level promises, and every counter is read back. A wrong answer ends the run with an error.
Failed calls are counted, and the cause of one is shown.

### Beside other systems

| | Tagalong | etcd 3.7.5 | NATS KV 2.15.3 | Restate 1.7.12 | workerd 1.20261229 |
| --- | --- | --- | --- | --- | --- |
| nodes | 3 | 3 | 3 | 3 | 1 |
| runs a function | yes, sandboxed | no: a plain put | no: a plain put | yes, in another process | yes, sandboxed |
| a write is | synced on a majority | synced on a majority | synced, with `sync_interval: always` | in a replicated log | in local SQLite |
| a read is | linearizable | linearizable | possibly stale | through the log | from the one object |
| writes carry a request ID here | yes | no | no | no | no |
| client protocol | WebSocket or HTTP/1.1 | gRPC | its own, multiplexed | HTTP/1.1 | HTTP/1.1 |

One generator, which is not part of this project, plays the workload above against each system through its own protocol. All of a system's
nodes share four cores and one disk; the generator has four others. A closed loop lasts 5 s, at the better of 256 and 1,024
callers. The open loop lasts 10 s and times each call from when it was due. The peers have their default settings, except NATS's sync.

Median (range) of three rounds, each running the four columns back to back in another order:

| | Tagalong, WebSocket | Tagalong, HTTP | etcd | NATS |
| --- | --- | --- | --- | --- |
| thousand calls/s, skewed | 75 (60-87) | 59 (57-61) | 27 (27-28) | 69 (61-75) |
| thousand calls/s, uniform | 72 (67-73) | 55 (54-61) | 27 (27-30) | 45 (42-57) |
| thousand calls/s, one key | 72 (65-76) | 51 (49-58) | 32 (29-32) | 78 (75-82) |
| µs of CPU a call, skewed | 44 (38-55) | 61 (61-65) | 139 (134-141) | 50 (46-56) |
| µs of CPU a call at 2,000/s | 404 (395-594) | 531 (415-541) | 1,379 (1,369-1,417) | 968 (891-1,123) |
| µs of CPU a call at 500/s | 764 (480-832) | 866 (848-928) | 2,688 (2,644-3,470) | 1,732 (1,464-2,258) |
| write p50 at 2,000/s, ms | 1.0 (1.0-1.3) | 1.1 (1.0-1.2) | 1.9 (1.8-2.0) | 1.7 (1.7-2.4) |
| write p99 at 2,000/s, ms | 2.7 (2.2-3.4) | 3.1 (2.0-3.2) | 6.9 (6.2-7.1) | 4.1 (3.9-5.7) |
| read p99 at 2,000/s, ms | 1.5 (1.2-1.7) | 1.4 (1.1-1.5) | 7.5 (7.2-7.7) | 1.3 (1.2-1.8) |
| thousand new keys/s | 10.4 (8.2-10.9) | 8.8 (8.7-13.4) | 10.8 (10.2-12.0) | 18.3 (18.0-26.6) |

The same on a busy machine, in four rounds. NATS loses the most, so a goal that is met only here is not counted as met.

| busy | Tagalong, WebSocket | Tagalong, HTTP | etcd | NATS |
| --- | --- | --- | --- | --- |
| thousand calls/s, skewed | 66 (64-73) | 47 (42-52) | 24 (19-32) | 48 (46-52) |
| thousand calls/s, uniform | 59 (58-64) | 45 (41-47) | 24 (17-28) | 40 (33-42) |
| µs of CPU a call at 2,000/s | 455 (437-516) | 543 (500-560) | 1,434 (1,354-1,499) | 1,133 (1,002-1,174) |
| µs of CPU a call at 500/s | 751 (584-872) | 834 (632-924) | 3,192 (2,934-3,530) | 2,124 (2,042-2,222) |
| write p99 at 2,000/s, ms | 3.0 (2.1-5.5) | 4.8 (2.9-7.6) | 9.0 (8.3-14.4) | 8.3 (6.2-17.1) |
| read p99 at 2,000/s, ms | 1.6 (1.0-1.7) | 2.0 (1.5-2.3) | 11.1 (9.4-18.4) | 2.0 (1.7-2.3) |

No run failed a call, or lost or repeated a write.

The peers that run functions had 4,000 keys, and the best of 64, 256 and 1,024 callers, in three rounds on a busy machine.
Restate is built for durable workflows on larger machines, and workerd is not Cloudflare's service.

| calls/s | skewed | uniform | one key |
| --- | --- | --- | --- |
| Tagalong, WebSocket | 73,200 (70,800-79,700) | 60,400 (59,000-68,700) | 62,300 (57,800-75,000) |
| Restate | 677 (655-696) | 1,460 (663-1,775) | 210 (199-213) |
| workerd | 758 (633-851) | 622 (561-670) | 1,803 (1,736-1,882) |

### Against the baseline

The [baseline](baseline.md), `71dcade`, and `7356f5f` ran in turn, three times each, on a second such machine with nothing else on it. The peers ran after each run of the latter.
All had 1,024 callers. Medians, with ranges:

| | baseline | Tagalong | etcd | NATS |
| --- | --- | --- | --- | --- |
| thousand calls/s, skewed; Tagalong over HTTP | 21 (21-25) | 52 (47-60) | 30 (29-35) | 65 (64-71) |
| uniform | 18 (13-23) | 49 (47-53) | 31 (30-32) | 53 (49-60) |
| one key | 22 (21-26) | 50 (44-51) | 33 (33-36) | 80 (73-88) |
| µs of CPU a call at 2,000/s | 869 (749-1,140) | 398 (385-443) | 1,432 (1,418-1,469) | 975 (966-1,028) |
| write p99 at 2,000/s, ms | 5.8 (3.3-19.0) | 2.7 (2.3-2.7) | 5.8 (5.5-7.3) | 3.7 (3.5-4.2) |
| read p99 at 2,000/s, ms | 3.1 (1.8-15.7) | 1.4 (1.2-1.5) | 6.7 (5.2-8.4) | 1.1 (1.1-1.2) |
| `tagalong bench counter/skewed/socket`, thousand calls/s | 34 (31-36) | 74 (68-83) | | |
| `counter/uniform/socket` | 31 (30-31) | 70 (66-77) | | |
| `counter/hot/socket` | 32 (30-33) | 60 (56-65) | | |

One run of the baseline refused 25 calls, and one of NATS read one key back wrongly.

### Feature by feature

The cases of `tagalong bench`, on a busy machine. Levels, sizes and idle nodes are medians of three runs, and the rest one run. Loads last 5 s unless stated.

| `level/…`: 1,000 groups, three edges and three regionals | `http` | `socket` | `client` (Go) |
| --- | --- | --- | --- |
| `strict`, thousand calls/s | 44 | 64 | 51 |
| `bounded` | 37 | 61 | 58 |
| `causal` | 27 | 36 | 35 |

| case | result |
| --- | --- |
| `counter/hot/socket --duration 3m` | 61,500 calls/s, p99 33 ms, none failed |
| `size/100B`, `8KB`, `1MB` | 32, 31 and 32 µs of CPU a call |
| `size/one-key`, `many-keys` (10,000) | 25 and 33 µs of CPU a call |
| `change/create` | 8,400 groups/s; 2.3 ms for one alone |
| `change/move-100B`, `8KB`, `1MB` | about 22 ms each, to a node with no replica; the next call takes under 2 ms at p50 |
| `change/deploy` | 1.6 s for a module that must be compiled; the next call takes 2.6 ms at worst |
| `change/command` | 18 ms for `tagalong call` |
| `memory/evicted` | 1.83 ms for the first write to an evicted group, and 1.32 ms for the second |
| `idle/resident` | 1,023 bytes (1,023-1,040) of heap for each of 100,000 resident groups, with routes and the store's buffers and cached values. [Performance](#an-idle-node) has an idle node's CPU and memory |
| `idle/restart` | with 100,000 groups, ready 150 ms after a restart |

### Limits

- A node does its work in turns, on one core at a time, so three nodes use about 3.2 of four cores. One group can't go faster than its
  owner's core, about two fifths of which goes to the function.
- A saturated node refuses calls as `overloaded` when it is 100 ms behind with over 1,024 calls in flight, or a second behind with any number.
- Causal work falls due in bursts, so at saturation a causal write's p99 is 120 to 450 ms. In one of nine runs of
  `level/causal/client` a node then missed a status query, which ended the benchmark. The cause is not known.
- At 500 calls/s, a call costs over ten times the CPU that it does at saturation, since it finds the nodes asleep and their caches cold.
  Half of that is in the kernel's sending, syncing and waking.
