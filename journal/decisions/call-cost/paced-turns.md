# Paced turns, while calls have time to spare

An edge now always paces, and has [the doorbell](doorbell.md). The rules below about narrow misses and neighbours are gone.

**Problem.** At 500 calls/s an edge wakes for nearly every event, with cold caches. A skeleton that does only what a call can't avoid costs a quarter less if it
takes its turns 2 ms apart. But each stop on a call's way then waits about a millisecond, and the share of calls on time comes before CPU.

Figures are from a shared 32-core virtual machine at a load of 35 to 95, so p99 is mostly the machine's. The city has four edges and three regionals on four cores, with the far
delays, the game's mix and a socket for each player. Variants take turns of 1.6 s. The skeleton, and the program that times both, are not part of this project.

## How long a gap

After a poll the loop is deaf to sockets for a gap. Its own timers are never late, and any turn reads all that has come. A loop with fewer than two events
to a gap isn't paced, so a quiet node has no empty beats. One round:

| | µs of CPU a call | wake-ups | frames | syncs | mean; p99, ms | bounded write, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| no gap | 656 | 3.8 | 2.9 | 0.70 | 4.4; 13.2 | 9.6 |
| 1 ms | 647 | 3.4 | 2.9 | 0.72 | 4.9; 13.5 | 10.2 |
| **2 ms, until the oldest call is 10 ms old** | 524 | 2.3 | 2.4 | 0.61 | 6.5; 16.7 | 12.6 |
| 2 ms, whatever its age | 526 | 2.1 | 2.2 | 0.57 | 6.6; 17.6 | 13.9 |
| the third row, and the disk waits too | 513 | 2.0 | 2.0 | 0.52 | 7.1; 17.4 | 14.6 |
| the skeleton | 222 | 1.3 | 1.4 | 0.66 | 7.4; 17.4 | 13.1 |

To hurry for an old call is free, and to make the disk wait gains 2% for 1.5 ms of each write. The hedge allows for the gap, and a paced owner takes the short cut sooner:
with that a bounded write's p50 in the first replay below was 10.9 ms, against 10.8 unpaced.

## It makes calls late

I expected the saved CPU to pay for the wait once cores were short. It doesn't: a loop that waits for a core gathers events anyway.
`replay steady` on `far-6-dense`, two clusters at once with two cores each:

| calls/s; cores used | on time, %: no gap | 2 ms | µs a call: no gap | 2 ms |
| --- | --- | --- | --- | --- |
| 2,200; 1.3 | 99.17 | 98.84 | 600 | 518 |
| 3,000; 1.5 | 97.95 | 97.33 | 512 | 473 |
| 3,600; 1.6 | 98.42 | 98.48 | 451 | 407 |

So a gap adds up to two fifths to whatever is late already. That is nothing where 0.01% are late, and too much where 1% are. An edge therefore paces only while

- none of its last 1,000 calls took between 18 and 24 ms, which are those that a gap could have made late. At a rate *r* of such calls it is paced for about e^(−1000 *r*) of the time,
  so fewer than 0.04% of its calls miss narrowly while it is. That is arithmetic: I had no machine quiet enough to show it;
- no neighbour is being probed, or has gone or come back within 35 s;
- its oldest call is under 10 ms old.

A regional never paces. The 18 ms assume a radio of 12; a node doesn't know its players' radio.

An edge sees only the calls that enter there, so it may still delay a neighbour's as a follower. The exact cure is a doorbell, by which the sender of a frame with no time to spare wakes its receiver.
I didn't build it. With a tenth to a fifth of calls forwarded, over four hops, I estimate that it would give back half of the wake-ups that pacing saves.

## The result

Median (range) of three rounds. The last three rows are one commit, which also holds other work on the node.

| | µs a call | times the skeleton | wake-ups | frames | syncs | mean ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the skeleton | 222 (216-223) | 1 | 1.2 | 1.3 | 0.55 | 8.8 | 24 (20-61) |
| da3cb78 | 790 (774-800) | 3.6 | 6.5 | 3.6 | 0.88 | 6.5 | 21 (18-32) |
| never paced | 591 (574-593) | 2.7 | 3.9 | 3.6 | 0.83 | 5.7 | 18 (15-30) |
| **as shipped** | 580 (557-643) | 2.6 | 3.6 | 3.4 | 0.81 | 5.7 | 18 (15-26) |
| paced in spite of misses (`callsPerMiss = 0`) | 501 (492-542) | 2.3 | 2.2 | 2.5 | 0.62 | 7.1 | 20 (16-48) |

On this machine about 1% of calls were late, so the edges hardly paced, as intended. The goal of twice the skeleton is missed either way.

## The budget of a call

Shares are from one profile of `replay steady` at 500 calls/s an edge, paced in spite of misses, and are scaled to the 501 µs above. A sample counts in the line of its stack, kernel included.
That replay shares sockets, so the clients' line reads low. The floor is an estimate: the skeleton's counts times the cold prices of single operations, which overshoot its 222 µs a little.

| | share, % | µs | floor, µs | what would close the gap |
| --- | --- | --- | --- | --- |
| the node's logic | 23 | 116 | 0 | a shorter path over fewer objects |
| sleeping, waking and polling | 20 | 101 | 55 | 2.2 wake-ups against 1.2: the disk would have to wait too |
| frames: sending 9, receiving 8 | 17 | 85 | 30 | 2.5 frames against 1.3 |
| the sandbox 7, and stacks that can't be read 9, probably the guest's | 16 | 83 | 90 | |
| starting and ending syncs | 7 | 37 | 45 | |
| clients: reading 3, writing 3 | 6 | 31 | 30 | |
| the store's layers | 5 | 25 | 0 | |
| compaction and collection | 3 | 13 | 0 | |
| admission and answers | 2 | 9 | 0 | |

That call makes 20 system calls: 7 `epoll_pwait`, 3.1 sends, 2.8 receives, 2 `getrusage`, 1.8 for its sync, 1.6 `timerfd_settime` and 1.1 `epoll_ctl`. It seldom wakes a second thread (0.14 `futex`).
The largest item is now the node's own code.

## What failed

To doze, the poller must be able to mute sockets and not the disk, so sockets with no delay got a tier of their own. I armed a tier only once it had a source, and one that was added during a sleep went unheard.
No node does that, but the store's tests do, and hung. The first tier is now always armed.
