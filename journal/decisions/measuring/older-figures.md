# Figures that left the manual

The manual gives only the present release. These sections stood in it until the fourth, and are kept as they were. They are of older builds, or were replaced by [newer runs](fourth-release.md).

## Full size

1,200 edges and 40 regionals, 4 million players and 20 million groups, for ten minutes with 24 edges out at every moment. One run, at `7b3095d`.

It had 1,892 cores. 216 machines of 8 cores each ran about six edges and their players, and each regional had its own machine. Traffic between them passed through user-space tunnels, on the same cores.
That is fewer machines than [`replay plan`](../../../docs/internals/replay.md#many-machines) allows.

```sh
tagalong city far-lanternfield --network 2ms > city.toml    # with regionals cut down to 4 cores and 12 GiB
tagalong replay loads commute city.toml --duration 10m --seed 9401 > loads.json
tagalong up --city city.toml --loads loads.json --machines ... --machine I --secrets secrets.json --found &
tagalong replay commute --duration 10m --seed 9401 --part I/216 --name f1 --by-machine --clock-error 100ms --sample 0.01 --report I.json --history I.jsonl.zst
tagalong replay merge *.json *.jsonl.zst
```

| | result | goal |
| --- | --- | --- |
| **on time, of 372 million calls** | **75.2%**: 86.4% in the first minute, and 65.0% in the last | 99.9% |
| on the four machines with under 1% stolen | 85.5% | |
| in a cell that is out | 50.7% | |
| answered | 99.81% | |
| p50 and p99 at the player | 20.5 and 213 ms | |
| the check: 9.5 million operations in whole histories, and the final totals of 9.3 million groups | **no violation**; it took 59 s | none, in 3 minutes |
| seeding | 2 minutes | 2 minutes |
| moves | 505,000 a minute | at least 20,000 |
| the largest edge's peak memory | 1,598 MiB | 2 GB |
| CPU a call | 871 µs in the nodes, and 348 in the generators | |
| machines' CPU, seen from outside | a median of 72%, rising to 79%; the busiest 96% | |
| stolen | 6.3% on average, and 56% from the worst machine | |

Nine late calls in ten queued. [The journal](../measuring/full-size.md#why-it-was-late) has what is known of the fall. Twice the load, forced moves and the loss of regionals or of a metro have not been run at this size.

## 400 edges

A third of the full size, played in the same way for five minutes: `far-400-dense`, with `--size lanternfield --players 1333000 --rate 200000 --seed 41002`. One run, at `31515bca`, with a seed that had been used to find faults.
The edges had 75 machines of 8 cores, whose median was 59% busy as seen from outside.

| machines, by the time stolen from them | under 5% | 5 to 15% | 15 to 42% | all |
| --- | --- | --- | --- | --- |
| how many | 18 | 42 | 15 | 75 |
| **on time, %** | 96.6 | 92.3 | 78.0 | **90.7** |

99.98% of calls were answered, and one took 620 µs of the nodes' CPU. [The journal](../measuring/rungs.md) has a regional's power cut and forced moves at this size.

## A machine for each node

The district below, but on `far-32` and with shared sockets, [spread over](../../../docs/internals/replay.md#many-machines) 35 machines of 4 cores, at `8df51d8`. Each edge's machine also plays its own cell's players.

| seed | 9601 | 9602 | 9603 |
| --- | --- | --- | --- |
| stolen, % on average and at most | 5.0, 25.5 | 6.3, 25.6 | 5.9, 24.8 |
| **on time, %** | **97.47** | **97.67** | **95.56** |
| births | 87.9 | 87.2 | 82.1 |
| in a cell that is out | 81.2 | 85.3 | 78.2 |
| the worst 10 s | 94.2 | 95.8 | 93.8 |
| the nodes' CPU a call, µs | 814 | 809 | 776 |

These machines can't give 99.9%. With no product on them, just after they had started, 7.2% of bare commits on three disks took over 10 ms, and 1.8% with a fourth to choose from. A call has about that long to spare.

A nine-minute `steady` there, with seed 9604, 7.1% stolen and 1,060 forced moves a minute, met faults in its last three. Every call was answered, and the check passed.

| | no fault, minute by minute | 1% of packets lost | a regional's power cut | a regional destroyed | its replacement's repair |
| --- | --- | --- | --- | --- | --- |
| on time, % | 94.2 to 98.3 | 92.5 | 95.1 | 90.6 | 83.4 |

The repair of 228,000 groups took 85 s from the replacement's start.

## A day

`replay day --players 4000 --rate 700 --duration 80s` on `far-36`, which has three metros. Groups start out of memory, and every call counts from the moment that its app opens.
The machine had other work, and the data were in memory. Seed 6 was used to find faults, and ran before [four of the fixes](../placement/a-cold-day.md). Stolen time is in brackets.

| on time, % | our client | plain HTTP | `static` placement |
| --- | --- | --- | --- |
| seed 6 | 99.67 (0.5) | 99.06 (0.3) | 96.18 (0.1) |
| seed 9 | 99.11 (4), 98.73 (9), 88.8 (9) | 99.30 (0), 98.95 (3), 92.6 (12) | 95.38 (6) |

## Trouble

Each is one run of a small city on a few shared cores, unless it gives several. The linked entry has its command and build.

| case | result | goal |
| --- | --- | --- |
| [the busiest cell is out](../outages/outage-account.md) | 98.6% of its calls on time; 52 to 63 ms from the outage to the next answer, and about 130 for an idle edge | 98.5%; 50 ms |
| [a rolling restart](../outages/handing-over.md), a node at a time | no failed call; 99.16% on time, against 99.26% without it | 99.8% |
| [twice and five times capacity](../overload/near-saturation.md) | 69% and 30% of the peak in time; normal again within 1 s | 90% and 80%; 2 s |
| [one edge of four cores at about twice its capacity](../overload/excess-at-one-edge.md), for 10 s | of a peak of about 48,000 calls/s in time: 47,000 and 49,000 from callers that never back off, and 31,000 from Go clients | 90% |
| quiet players beside a noisy group, function or player | 98.6, 95.7 and 77.8% | 99.5% |
| `commute` on too little CPU | 32, 58, 65, 71 and 80% | 75% |
| [`dither`](../placement/a-cold-day.md) | 1/28 of `greedy`'s moves | 1/20 |
| a radio whose p99 is 18 ms | 98.86%, where an all-knowing placement has 99.92%; 90.3% with 18% stolen | |

## Beside other systems

| | Tagalong | etcd | NATS KV |
| --- | --- | --- | --- |
| runs a function | yes, sandboxed | no: a plain put | no: a plain put |
| a write is | synced on a majority, with a request ID | synced on a majority | synced, with `sync_interval: always` |
| a read is | linearizable | linearizable | possibly stale |
| client protocol here | HTTP/1.1 | gRPC | its own, multiplexed |

[One generator](../../../experiments/peers) gives each 1,024 callers in a closed loop, half reading and half writing, on 20,000 keys for 4 s. A system's three nodes share four cores and one disk, and the generator has four others.
It counts calls that succeed, and doesn't check their answers.

```sh
experiments/peers/run.sh tagalong    # or etcd, or nats
```

The ranges are of [all rounds](../call-cost/saturation.md#later-rounds), skewed and uniform. Compare only within a row, whose systems took turns.

| thousand calls/s | Tagalong | the other |
| --- | --- | --- |
| `8f880c1` and etcd 3.7.5 | **39 to 48** | 28 to 35 |
| `3809a04` and etcd 3.4.16 | **42 to 48** | 14 to 17 |
| `3809a04` and NATS 2.15.3 | 42 to 48 | **48 to 62** |

At `3809a04` no call failed, and the skewed load's p99 was 65 to 75 ms for Tagalong, 131 to 144 for etcd and 47 to 50 for NATS. NATS ran twice, and its first uniform load was cut short by a time limit.
Tagalong serves [1.3 to 1.6 times as many calls](../call-cost/all-cores.md#three-nodes-on-four-cores) as etcd 3.7.5. So the goal of three times is missed, and so is twice the best peer.

## One edge

`tagalong bench edge` gives one edge the `--cores` to itself, and sends it all the calls. Its peers and the load share the other cores.
With the game's mix and a socket for each player, an edge of four cores peaks at about 64,000 calls/s, 2.3 times the third release ([the runs](../call-cost/lanes-on-threads.md#results)).

`tagalong bench excess` offers that edge from half to twice its peak on a fixed schedule, from callers that never back off and from Go clients. It counts the calls answered, and those answered within 18 ms.
[Performance](#trouble) has the result. Few calls are in time for an overload's first 1 to 4 s, before the node begins to refuse.

These, from a node with one lane, compare Tagalong with a *skeleton*: a program that does only the network and disk work that the promises need. It and its generator are [not part of this project](../measuring/district-runs.md#against-the-floor), and answers are not checked.
The load is the game's mix, with a socket for each player. [The journal](../call-cost/all-cores.md#results) has the set-up.

| its peak at `8f880c1`, in three rounds | thousand calls/s | times the skeleton | goal |
| --- | --- | --- | --- |
| the skeleton, on one core | 41.0, 39.1, 39.0 | | |
| the samples, on one core | 16.8, 13.7, 17.5 | 0.35 to 0.45 | 0.65: missed |
| the samples, on four | 29.2, 29.1, 25.0 | 0.64 to 0.74 | 2.1: missed |
| a studio's functions in Go, on four | 33.6, 23.5, 27.4 | | |

Below the peak, on a build shortly before that one:

| calls/s an edge | CPU a call, µs | p99, ms |
| --- | --- | --- |
| 500 | 430, 391, 412 | 12.1, 12.2, 12.1 |
| 5,000 | 95, 123, 102 | 12.6, 13.4, 14.2 |
| 15,000 | 107, 102, 101 | 18.6, 19.6, 23.4 |

The nodes' CPU a call, in µs, for four edges on two cores of a busy machine. [Median (range) of three rounds](../call-cost/call-budget.md#a-second-count):

| calls/s an edge | commit | Tagalong | skeleton | times | goal |
| --- | --- | --- | --- | --- | --- |
| 500 | `a369d8d` | 577 (541-600) | 237 (191-243) | 2.4 | 1.5: missed |
| 500 | `d9b9977` | 566 (412-585) | 193 (184-229) | 2.9 | 1.5: missed |
| 2,000, which saturates those cores | `d9b9977` | 220 (217-237) | 95 (84-99) | 2.3 | 2: missed |

Inside the nodes a call of the game takes 2.9 frames, 730 bytes and 5.0 turns. `go test ./internal/tools/callcost -run Budget` holds those to a budget.

## Loading, backup and repair

Each is one run on a busy machine, and none had over 150,000 groups. With `--dir`, backup and restore spread their batches over the regionals; with `--url` all pass through one node.

| work | rate | method |
| --- | --- | --- |
| [bulk births](../placement/bulk-load.md) | 15,400 to 16,000 a second | seeding of `replay steady --size lanternfield --players 30000`, on 9 edges and 18 regionals |
| [backup; restore](../messages-and-backups/bulk-backups.md) | 100,003 groups, of 203 MB, in 5.8 s; 10.6 s | `backup` of `far-9-dense`, and `restore` into a new one |
| the most that those commands can do | 39,000; 47,000 to 50,000 groups a second | `go test ./internal/tools/operate -bench .` on six cores, against a stand-in that answers at once |
| [repair](../old-disks/repair-at-size.md) | an edge's 84,000 replicas in 9 s; a regional's 54,000 in 14 s | `fault wipe` in an idle `far-9-dense` |

## The benchmark command

`tagalong bench counter/skewed/socket counter/uniform/socket --duration 3s --groups 20000`, with the builds taking turns. Each figure is the mean of three rounds of both cases, and single rounds differ from it by up to a fifth.

| build | thousand calls/s | write p99, ms |
| --- | --- | --- |
| the first release, `da3cb78` | 58.8 | 54 |
| `0ae75c0`, before nodes used their other cores | 61.2 | 70 |
| shortly before `8f880c1` | 56.2 | 71 |

The last build handed work to other cores even when none was idle. `8f880c1` ended that, but was timed only over HTTP.
The longer p99 is [a price of the rule for overload](../call-cost/all-cores.md#three-nodes-on-four-cores). On [another machine](../measuring/district-runs.md#saturated), an earlier build had a run of 38 thousand, with a p99 of 273 ms.
