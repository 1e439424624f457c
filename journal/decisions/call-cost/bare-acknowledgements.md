# Acknowledgements ride on frames

**Problem.** At [the full size](../measuring/time-of-the-full-size.md) a call sent 4.6 packets between machines, and each crossed a tunnel at both ends. We had twice put off TCP's bare acknowledgements, as [too few](doorbell.md) or [too risky](floor-of-a-call.md), with no count from real machines.

## The count

`ss`, twice in 10 s, on one machine with nine of 100 edges. These are the peers' packets that left it, each second:

| links with so many frames a second | sockets | with data | bare |
| --- | --- | --- | --- |
| none: keep-alives | 891 | 0 | 112 |
| under 8 | 708 | 913 | 789 |
| 8 to 20 | 56 | 652 | 401 |
| 20 to 80 | 16 | 567 | 226 |
| more | 9 | 2,698 | 722 |

So a third were bare. Linux would let an acknowledgement wait 40 ms for data to ride on, but for two rules:

1. A read that empties the socket acknowledges at once, if two small segments have come since the last packet went out. That is every fourth frame of a busy link.
2. Once a delay has run out, the socket stops delaying until it has again answered promptly.

## The design

A prompt socket is read by a peek and a discard, which leaves its last byte in the kernel. So no read empties it. `SO_RCVLOWAT` keeps that byte from waking the loop.
The byte is taken at the fourth unanswered frame, since BBR's window shrinks to four packets. It is also taken after 8 KiB, since it pins the kernel's buffer, and before a close, which would otherwise be a reset.

When a delay has run out, the next turn tells the socket to delay again (`TCP_QUICKACK`). Nothing changes on the wire, so either end may be of any release.

## What each gains

`commute` on sixteen edges at 1,200 calls/s, which makes the links about as sparse as a metro's. One run of each. Bare acknowledgements for each packet with data:

| | all | under 5 a second | 5 to 20 | 20 to 80 | more |
| --- | --- | --- | --- | --- | --- |
| before | 0.37 | 1.17 | 0.73 | 0.30 | 0.27 |
| told to delay again | 0.34 | 0.83 | 0.53 | 0.28 | 0.27 |
| the kept byte | 0.17 | 1.03 | 0.65 | 0.14 | 0.03 |
| **both** | 0.15 | 0.83 | 0.45 | 0.09 | 0.04 |

The last two runs met a busy host, and were 82 and 88% on time. Side by side, before and after were 86.9 and 86.7%.

Six pairs of cities then played side by side, each six edges at 2,000 calls/s for 30 s, with under 0.1% stolen. The third pair met other work on its cores.

| before → after | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| bare acknowledgements a call | 0.55 → 0.15 | 0.89 → 0.22 | 0.68 → 0.20 | 0.75 → 0.20 | 0.51 → 0.15 | 0.88 → 0.22 |
| the nodes' CPU a call, µs | 872 → 853 | 867 → 842 | 820 → 842 | 787 → 793 | 872 → 873 | 874 → 884 |
| on time, % | 97.5 → 97.6 | 98.2 → 97.2 | 89.2 → 88.7 | 99.5 → 99.3 | 98.7 → 99.1 | 98.8 → 98.9 |

So the nodes save no CPU that shows: the gain is the network's. Among 100 edges on eighteen machines, 2.72 packets a call left the machines before, and 2.36 in a shorter run that had other changes too.

## Does a frame wait for it?

Loopback can't say, since it has no round trip. So `experiments/wire-counts/path.patch` sends two transports' packets through a tunnel device that takes 3 ms each way, and loses some. Its frames are random updates and their answers, for 22 s.
Each cell is before → after, under cubic. BBR gave much the same, but at 3% lost it was within 0.4 points of before.

| updates a second, each way | packets a frame | frames held up over 5 ms, %: no loss | 0.5% lost | 3% lost |
| --- | --- | --- | --- | --- |
| 3 | 1.75 → 1.48 | 0.43 → 0.19 | 1.3 → 1.0 | 5.6 → 5.3 |
| 15 | 1.44 → 1.21 | 0.33 → 0.28 | 1.3 → 1.4 | 7.0 → 7.2 |
| 60 | 1.28 → 1.06 | 0.44 → 0.41 | 1.2 → 1.2 | 9.0 → 10.8 |
| 200 | 1.27 → 1.09 | 0.54 → 0.50 | 2.2 → 1.9 | 12.5 → 13.6 |

The machine's own stalls make the column with no loss. At 3% cubic's window is small enough to feel it, but frames then [go by both lanes](../slow-nodes/lost-packets.md).

## What it costs

- One more system call for each read, and one `setsockopt` for every five frames or so.
- A sender probes for a lost tail needlessly once in 200 to 1,600 frames. Up to 3 in 10,000 frames were then taken for lost, where none had been. Doubling begins at about 17.
- A node that is killed resets its prompt connections, where it closed most.

## What lost

| idea | result |
| --- | --- |
| A quiet link's lazy messages leave in place of its bare acknowledgement (`quiet-links.patch`) | 24 edges: 1.034 bare acknowledgements a call, and 1.032 with it |
| Rarer keep-alives | Not built. They are under 2% of the packets, and find a dead connection before a call does |
| Datagrams | Not built. Only they can spare a quiet link its last acknowledgement, which by the tables is now about a sixth of the packets between machines. They need their own encryption, resending and open port |
