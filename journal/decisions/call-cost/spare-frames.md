# A frame can wait while its caller does

**Problem.** On real machines a frame costs a send, a receive, a wake-up and two passes through a tunnel, and a call of the game made 2.7 to 3.1 of them.
A third go between an owner and its twin, which is 1.5 ms away, while the commit waits 6 ms for the quorum's other seat.
The twin's *sync* already [used that time](../storage/shared-syncs.md). Its frames didn't.

**Result.** A twentieth to a tenth fewer frames, with as many syncs and as many calls on time. I had estimated a sixth.

## Who gets the spare time

The owner now works out how much longer its quorum will take than each seat, up to 5 ms, and says so in the update. That also spares each follower a sort of four round trips.
The time could go to the update's frame, the seat's sync or the ack's frame. `internal/tools/callcost`, with 16 edges; counts repeat to two decimals:

| the update waits for this share | the ack waits | work is done this early | frames | syncs | turns |
| --- | --- | --- | --- | --- | --- |
| none | no | 0 | 3.37 | 0.79 | 5.50 |
| none | no | 0.4 ms | 3.37 | 0.79 | 5.46 |
| none | yes | 0 | 3.14 | 0.79 | 5.38 |
| half of a read's | yes | 0 | 3.06 | 0.79 | 5.39 |
| **half of a read's** | **yes** | **0.4 ms** | 3.07 | 0.79 | 5.25 |
| the same | yes | 0.75 ms | 3.09 | 0.80 | 5.21 |
| that, and a third of a write's | yes | 0.4 ms | 2.99 | 0.81 | 5.26 |

A frame that finds no company needs a timer, which gives back the wake-up that it was to save. So work that is due within half a millisecond is done in the turn at hand.
A write keeps all its time for the sync: the last row trades 0.08 frames for 0.02 syncs, which is about even, and each sync is also 4 KiB of a disk's life.

The rows in which the ack waits hold a second change, which I didn't count apart. A copy's lazy renewal used to be confirmed at once if the group was bounded, and by all
four seats at leisure if it was causal. Both now ask the nearest quorum, and may wait a tick each way for a frame. A story kills a seat that has just been asked.

## Does it make calls late?

`BenchmarkDistrict` in the simulator: 18 edges at 250 calls/s, six seeds of 20 s. Before, and after:

| | on time, % | frames | syncs |
| --- | --- | --- | --- |
| calm | 100.0, 100.0 | 3.05, 2.90 | 0.81, 0.82 |
| noisy hosts | 98.96, 98.95 | 4.10, 3.98 | 1.04, 1.05 |
| outages | 99.84, 99.84 | 3.28, 3.11 | 0.89, 0.89 |

In a cell that was out, 0.86% were late before and 0.89% after.

The next run of a metro on real machines had strict reads 15% late and causal writes 10%, where both had been 8%. Its hosts were noisier and much else had changed, so I can't say that this did it.
But a wait can end in a wake-up of its own, a host that steals time can delay any wake-up, and the simulator has no such cost. So a caller's messages now wait only while
the lateness that the node sees is less than their spare time. On such hosts that gives the saving up.

## A wake-up that only tests paid

Across machines, edges took 3,000 turns a second for 500 calls. Injected delay holds a frame at its receiver, and there a frame woke the node twice: to be read, and when it was due.
Its delay already ran from the kernel's stamp, so it may lie unread until then, as it does on one machine. Of two frames that are read together the earlier gets the later's stamp,
so a frame can be a little late, and never early.

Four edges at 500 calls/s on one machine, built to take each other for other machines; two pairs of 10 s, in turn:

| | µs a call | wake-ups | on time, % |
| --- | --- | --- | --- |
| read at once | 605, 639 | 4.6, 5.7 | 98.88, 99.41 |
| left until due | 505, 549 | 3.3, 3.3 | 99.95, 99.81 |

The better runs were also paced for longer, which is part of their gain. A deployment injects no delay, and never paid this.
On real machines it wasn't measured by itself.

## Fewer bytes

An update named its ballot five times. It now does so once, and a call sends 730 bytes where it sent 830. Each update still stands alone.

## Not built

| idea | why not |
| --- | --- |
| One cumulative ack for a peer | It saves no frame. Decoding and counting all acks is 1.5% of an edge |
| Only the changed fields of a header | About 65 bytes of an update's 250, and no packet. A follower's own header would have to be right |
| Renew bounded copies every 1.2 s, not 1 | About 0.1 frames, out of the time that a takeover has before a proof runs out |
| Let a short cut's acks wait | About 0.07 frames. The hedge, and the group's other callers, wait for them |
| No bare TCP acknowledgements, which add a quarter to a link's packets | Linux sends one when a reader has drained two small segments. Only leaving a byte unread would stop it |
