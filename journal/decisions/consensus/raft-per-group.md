# etcd's raft, one instance a group, against the core

## The problem

The core is a protocol of our own, which is a risk that a well-tried library isn't. It was chosen on a sketch that had only the
write path and cost 0.6 µs a write. The real one carries a whole header, testimony about disks and a change of seats. Does it
still pay?

## Method

`experiments/raft-per-group` runs 50,000 groups of three replicas in one process, on go.etcd.io/raft 3.7 and on `internal/node/core` with
its real mesh. Neither has a disk or a socket; both encode every message. Messages are delivered in hops, so a delay is a count.
Writes are 100 bytes, Zipf 1.1, 256 at a time. Raft has no pre-vote and is told when to campaign, which is its quickest failover.
A move here only changes the leader among the three. Median (range) of three runs of `go run .` on two cores of a busy EPYC VM;
CPU is that of all three replicas.

| | raft | core |
| --- | --- | --- |
| CPU a write | 41.3 µs (40.7-41.5) | 7.8 µs (6.8-8.6) |
| allocations a write | 177 | 12 |
| bytes sent a write | **320** | 472 |
| hops to commit | 2 | 2 |
| memory a replica | 2,387 B | 1,125 B |
| CPU to create a group | 151 µs (138-166) | 14.5 µs (13.6-18.6) |
| CPU for an idle group, each heartbeat | 10.1 µs (9.4-11.4) | none |
| a move, until the next write commits | 7 hops, 107 µs, **456 B** | 5 hops, 37 µs, 1,666 B |
| a failover, until the next write commits | 6 hops, 67 µs, **238 B** | 4 hops, 13 µs, 807 B |

## What I make of it

The core stays. A whole call costs some 80 µs at saturation and half of calls are writes, so raft would add about a fifth.
Its heartbeats would take five cores for 50,000 groups at ten a second, so it would need groups put to sleep, and a way to wake them
safely: a second protocol after all.

The core is thirteen times dearer than its sketch, and it sends more bytes than raft in every row, since each update carries the header.

A sync takes no time here, which flatters the core. On a real disk its write waits for three in a row (owner, seat, the owner's
testimony), where raft's can overlap into one. That is the price of catching an old copy of a disk, which raft doesn't attempt.

Not measured: moving to a new node, which for raft is a learner, a snapshot and a joint change that the host must drive.
