# Where a write's time goes, and what we left alone

## The problem

With [no pacing](../call-cost/pace-only-when-short.md) and [no wait for the time](../time/no-peer-for-a-portable-write.md), the median strict write took 7.7 to 8.4 ms at its client, without the radio, an update of presence 7.9 to 8.7, and a bounded write 9.2 to 10.0. Those are six runs on nine edges.
The floors by arithmetic are 6.2 and about 8. We suspected the protocol: the choice of voters, syncs that are put off, writes that queue, or the short cut's threshold.

## The account

`experiments/write-hops` follows each write from its entry's first sight of it to its answer there. The client's socket adds about 0.4 ms.
`steady`, with syncs of 2 ms and data in memory, on 14 cores of a shared virtual machine with 8% stolen. Nine edges had 3,150 calls/s, and 32 had 9,000. One run each. Means are in ms.

| | 9 edges: strict, at its owner | bounded, forwarded | 32 edges: strict | bounded |
| --- | --- | --- | --- | --- |
| the rest of the entry's turn | 0.27 | 0.28 | 0.30 | 0.29 |
| to the owner | | 2.28 | | 2.20 |
| the run, until the update leaves | 0.14 | 0.15 | 0.14 | 0.17 |
| to the follower that completes the quorum | 2.24 | 2.40 | 2.19 | 2.33 |
| its sync, of 2.1, and the wait for it | 3.17 | 2.58 | 3.25 | 2.55 |
| its ack; the entry's vote is a little sooner | 2.24 | 2.45 | 2.17 | 2.35 |
| **median of the whole** | 7.93 | 9.78 | 7.86 | 9.64 |

So the arithmetic had left out the jitter and the wake-ups, 0.5 ms on a round trip. No write queues behind its group's last, updates leave before the owner's sync, and no commit waits for a second sync.
A forwarded write takes three hops between domains, unless its entry's domain has a voter. **The only slack is the follower's wait for a sync in flight: 1 ms.**

## The options

All took turns of half a second within those runs. Times are of a strict write at its owner, p50 / p99. Syncs are a ratio to today's.

| option | 9 edges | syncs | 32 edges | syncs |
| --- | --- | --- | --- | --- |
| **today** | 7.93 / 10.8 | 1 | 7.86 / 11.5 | 1 |
| No sync is put off | 8.03 / 10.8 | 1.24 | 8.00 / 11.8 | 1.19 |
| The twin's isn't | 7.95 / 10.8 | 1.09 | 7.90 / 11.7 | 1.07 |
| Every forwarded call takes the short cut | 7.96 / 10.9 | 0.99 | 7.93 / 11.5 | 1.00 |
| All near voters are asked at once | 7.73 / 10.3 | 1.15 | 7.76 / 11.0 | 1.12 |

The twin's ack comes last in one write of seven, so we had expected a gain from hurrying it. But its extra syncs are those that other groups' far followers then wait out.
Asking all is the better of two waits. It gains 0.1 to 0.2 ms for a third more prompt updates, and [a spare voter has bought little](nearest-quorum.md) before.
Nineteen forwarded writes in twenty take the short cut already. It would bring a forwarded strict read from 9.4 to 6.9 ms, but those are few, and no later than a write.

## Two syncs in flight

This had been [tried in a crowd](../overload/slack-in-a-crowd.md), for 0.4 ms. That trial's slow disk was a timer for each sync, so it served any number at once.
A real one may not. If a disk has a write cache and can't write through it (FUA), Linux sends it one flush at a time, as `block/blk-flush.c` says. We tried both kinds, in a third run on nine edges, with 5% stolen.

| | a strict write | a forwarded bounded one | syncs |
| --- | --- | --- | --- |
| **one in flight** | 7.94 / 11.2 | 9.81 / 13.3 | 1 |
| two, served at once | 7.39 / 9.8 | 9.27 / 12.4 | 1.16 |
| two, served in turn | 8.48 / 11.7 | 10.37 / 13.9 | 1.12 |

A queued sync can't take the writes that come after it, which is why the last row loses.
The machine's own disk is of the second kind, and was busy with other work. `experiments/log-writes -depth`, at 1,500 requests a second, gave medians of 349, 496 and 354 µs with one in flight, and 399, 461 and 388 with two.

So the gain is a property of the disk, and the scenario's is "a cheap edge disk". Two in flight would also hide the loss of one more record from the log's check for damage, and need a third page for early promises.
We kept one. On volumes across a network, which do serve syncs at once, it would be worth half a millisecond.

## CPU

We had also meant to make an update of presence cheaper, by leaving its key's entry in the index of ends where it is. In a profile of the hottest of six edges at 9,000 calls/s, staging all writes took 1.8%, and applying followers' updates 3.3%. We didn't build it.
