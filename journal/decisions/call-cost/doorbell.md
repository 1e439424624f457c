# A busy edge always paces, and a call with no time to spare rings it

**Problem.** [Pacing](paced-turns.md) stopped for 35 s after a neighbour's outage, and for 1,000 calls after one narrow miss. In `commute` one or the other nearly always holds, so edges hardly paced.
Without those rules an edge still woke 1.4 times a call. With syncs of 2 ms half of all writes reach the age of 10 ms, at which it hurried, and each sync ended just after a gap did.

## How it was measured

On a shared machine, stalls made 0.2 to 0.8% of calls late with or without pacing, which hides differences of 0.05%. So the rules were chosen in a model, `experiments/paced-turns/model.patch`:
the real nodes of `far-32-dense` in virtual time, at 500 calls/s an edge, with `callcost`'s mix. Its turns take 50 µs and 60 µs an event, and one wake-up in thirty is about 0.8 ms late. Those are guesses.
Each row is one run of 40,000 calls, so 0.05% is 20 calls, and differences under 0.03% mean nothing. Late is over 18 ms without the radio. Frames include rings.

| syncs of 2 ms | wake-ups a call | frames | rings | late, % | bounded writes late, % |
| --- | --- | --- | --- | --- | --- |
| no pacing (two runs) | 2.89 | 3.06 | | 0.05, 0.08 | 0.5, 0.7 |
| a gap of 2 ms, until a call has been there for 10 ms | 1.43 | 2.96 | | 0.05 | 0.5 |
| the gap stretches to the end of a sync, and no call is hurried | 1.00 | 2.60 | | 1.49 | 19.7 |
| that, until a call is 13 ms old | 1.20 | 2.68 | | 0.23 | 3.0 |
| **until it is 14 ms old, and an entry rings a far owner** | 1.11 | 2.81 | 0.06 | 0.04 | 0.5 |
| **and ticks and pulses share turns** | 1.02 | 2.80 | 0.06 | 0.05 | 0.4 |
| and gaps of 2.5 ms | 0.97 | 2.74 | 0.06 | 0.04 | 0.4 |

Nearly every late call is a write to a far owner. I had expected followers to need the bell too. They don't: a frame that comes during a sync must wait for its end anyway.
To ring them took 0.1 more rings a call, and changed the late share by less than the noise. So no deadline travels beyond the entry, and no message changed.

The last row is left out. It saves perhaps 1.5% of CPU, and puts a quarter more calls within 2 ms of their deadline, where a real machine's stalls find them.
The model's ticks came early. The product's wait for the next turn, since work that is due "a tick from now" would miss an early one.

## While two edges are out

| | rings a call | late in their cells, % |
| --- | --- | --- |
| their players call an edge of another domain: no pacing | | 3.4 |
| paced, with rings for calls alone | 0.06 | 13.1 |
| **and for elections** | 0.11 | 8.1 |
| they call the nearest edge | 0.11 | 4.2 |
| and that edge hurries 4 ms sooner | 0.11 | 3.4 |
| or doesn't pace | 0.10 | 3.2 |

A node can't see which calls have come by a detour. So while a close neighbour is out, it takes the round trip to that neighbour off every call's time.

## Quick disks

With syncs of 0.3 ms a gap has two turns, and each sent frames. Now the first turn's frames wait for its sync, and leave with the acks.

| | wake-ups a call | frames | median, ms | late, % |
| --- | --- | --- | --- | --- |
| no pacing | 2.99 | 3.30 | 5.3 | 0 |
| paced | 1.49 | 3.04 | 7.9 | 0.01 |
| **and frames wait for the sync** | 1.50 | 2.65 | 8.2 | 0.03 |
| or gaps of 3 ms | 1.23 | 2.85 | 8.9 | 0.06 |

## What the bell is

It is an empty frame in the bulk lane, whose reader is a goroutine and so wakes the loop. That is authenticated, and needs no new port, connection or kind of message.
A flag in the frame's header says that its sender dozes, so nobody rings a quiet node or a saturated one. The others were ruled out on paper:

| bell | why not |
| --- | --- |
| TCP's urgent pointer, which needs no packet | As I understand Linux, all data wakes whoever waits for `EPOLLPRI`, to look and sleep again |
| A UDP datagram | A second port to open, with no authentication |
| The frame itself on another connection | It would overtake the frames that lie unread, which looks like loss |

## Real nodes

`replay steady` at 2,400 calls/s with own sockets, on four shared cores. Each row is one run of 18 s, in turn. The last row of each city also has other work on the node, so trust the counts more than the CPU,
which the host's load moved by a quarter. Packets include the players'.

| city | build | system calls | switches | frames | packets: data; bare acks | µs a call | p50; p99, ms | on time, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `far-6-dense-2ms` | 000ae3dd | 33.5 | 7.3 | 2.89 | 5.5; 2.5 | 726 | 7.6; 15.4 | 99.81 |
| | [raw calls](monitor-thread.md), always paced | 27.1 | 3.8 | 3.03 | 5.9; 2.5 | 633 | 8.6; 15.5 | 99.58 |
| | all of the above | 21.9 | 2.7 | 2.77 | 5.6; 2.3 | 540 | 9.9; 15.8 | 99.68 |
| `far-6-dense` | 000ae3dd | 29.4 | 6.3 | 2.81 | 5.5; 2.4 | 653 | 6.6; 13.0 | 99.91 |
| | raw calls, always paced | 25.9 | 3.3 | 3.19 | 6.0; 2.6 | 431 | 7.3; 16.0 | 99.23 |
| | all of the above | 24.1 | 3.3 | 2.65 | 5.3; 2.5 | 565 | 8.3; 15.2 | 99.68 |

So on that machine pacing still cost 0.1 to 0.2 points, or the host did. With the rules taking turns of 0.25 s in one city, these took 0.97 to 0.98 of the CPU of the plain gap, and no pacing 1.13 to 1.23.
A paced owner takes the short cut sooner, which is why the plain gap added frames.

**Part of that gain is the test's own.** The stand-in for a slow disk woke its node twice for a sync: when the real disk was done, and when the 2 ms were. It now does so once, as a slow disk would.

A turn that is handed over goes to a standing goroutine. Each new one had to grow its stack, which was up to 1.6% of a profile of `commute`.

## The model left too little margin

At the district's load on 32 cores, a strict write's median had gone from 9.6 to 11.8 ms, and births on time from 82 to 65%. The model has no births, and its stalls are too mild.
These buy margin, each from 1.02 wake-ups a call and a median of 9.9 ms:

| in the model | wake-ups | frames | syncs | median, ms | late, % |
| --- | --- | --- | --- | --- | --- |
| hurry from 11 ms | 1.30 | 2.98 | 0.59 | 9.3 | 0.06 |
| hurry from 12 ms, and ring nearer owners too | 1.18 | 3.02 | 0.58 | 9.5 | 0.04 |
| hurry from 13 ms, with gaps of 1 ms while the disk is idle | 1.28 | 2.88 | 0.61 | 9.3 | 0.06 |
| **hurry from 13 ms, with no gap while the disk is idle** | 1.32 | 2.93 | 0.63 | 8.9 | 0.02 |

To wait during a sync costs a write nothing, and to wait beside an idle disk is pure loss. The product leaves that gap out only for 4 ms after a sync of over 1 ms, so that a load of reads is still paced. ([That was wrong of an entry](clients-end-a-gap.md), and the rule has been replaced.)
A ballot's first write also rings its seats if a caller waits for it, and its owner stays alert for their acks. I didn't time the three apart on real nodes. Runs as above:

| | stolen, % | switches | µs a call | strict write: p50; p99 | birth: p50 | on time, % |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.2 | 2.9 | 515 | 11.4; 16.5 | 16.6 | 99.80 |
| | 1.1 | 3.1 | 596 | 12.2; 19.3 | 19.0 | 99.15 |
| after | 0.6 | 3.7 | 525 | 10.2; 15.1 | 15.1 | 99.86 |
| | 5.7 | 3.5 | 687 | 13.4; 23.6 | 20.5 | 95.96 |

## What wasn't worth its code

| idea | gain |
| --- | --- |
| Lazy messages leave by their own age, and not all together | 1% of frames, in the model |
| Reaping a sync from the AIO ring, with no `read` or `io_getevents` | Not built: both together are 0.6% of a profile |
| One epoll while paced | Not built: arming and setting the timer are 1.1% of a profile |
| Fewer bare acknowledgements | Not built. Most are on players' sockets. Peers' are 0.7 a call, sent when a read empties a socket. Peeking would put those off, for a system call more, but Linux would probably send most of them anyway |
| Counting faults with one `getrusage` | Not built: both are 0.4% |
