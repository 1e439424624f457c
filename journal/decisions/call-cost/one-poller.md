# What a wake-up costs, and how to wait

**Problem.** A whole town on one machine made 430,000 context switches a second for 15,000 calls. In one metro, each call took 24
`epoll_pwait`, 9 `futex` and 4 `nanosleep`, the generator's included. I meant to halve the cost of an event by taking Go's scheduler out of it.

Figures are from an 8-core VM that lost 5 to 18% of its time to its host, so variants ran side by side where they could.

## Four ways to wait

`experiments/own-poller`: processes that only echo a byte. CPU and context switches for each message.

| way | 1,000 a second | 300 a second |
| --- | --- | --- |
| a socket in Go's poller | 50 µs, 0.86 | 79 µs, 0.96 |
| our own epoll, inside Go's poller | 51 µs, 0.86 | 79 µs, 0.95 |
| blocking in our own epoll | 165 µs, 3.39 | 234 µs, 4.09 |
| the same by a raw system call, keeping the processor | 61 µs, 1.05 | 122 µs, 1.60 |

I was wrong about the scheduler. Its extra system calls cost nothing that shows, and a thread that blocks elsewhere keeps the runtime's
monitor awake. The price is the context switch: in a node's profile, 27% of the samples lie where the kernel switches tasks or turns
interrupts back on, which in a VM is where exits to the host are charged. So the only gain is to wake fewer threads.

## Who else was woken

`perf record -g` on `sched_switch` and `futex`, nine nodes at 1,000 calls/s, showed 6,250 sleeps a second in Go's poller and 2,400 of other threads.

| cause of a second thread's wake-up | a second | cure |
| --- | --- | --- |
| Go's poller found two descriptors ready | 830 | Timer, disk and peers lie behind one descriptor: 200 are left |
| The API took each turn for a backlog, and wrote its answers from a new goroutine | 300 | A backlog starts at 1 ms |
| Pebble hands each block of a table to a goroutine | 200, and 550 in a later run | Larger blocks in level 0 |
| A poster handed the loop to a new goroutine after 200 µs | off in this run; 58% of waking in the town's profile was for new goroutines | After 1 ms, and once |

Together, but for Pebble's: 1,844 to 1,751 µs a call side by side, or 5%. The peers of real deployments are now read by the loop too. That
takes their TLS into the loop's thread, and cost nothing at saturation (41,300 calls/s against 38,900; one key, 52,900 against 56,500; one run each).
Players' sockets stayed with Go's poller, since their readers blocked on tokens and on the catalog, until [they had no readers](idle-sockets.md).

At saturation each frame still woke a thread in Go's poller for a loop that was awake. A busy loop now mutes its bell: 44,300 to 46,400 calls/s
without that in three runs, and 44,400 to 54,900 with it in six.

## A lost wake-up

Muting left whole nodes deaf, until a scrape of their metrics happened to run a turn. `EPOLL_CTL_MOD` on a readable descriptor wakes nobody
if the kernel still lists it as ready, and nothing ever took entries off the bell's list. The first delay line had the same fault in a milder
form: a frame that came during a turn could lie unread until the next event. The loop now looks at the bell after arming it.
Two tests fail without that: one by construction, and one that hunts at random.

## What didn't help

| tried | result |
| --- | --- |
| Looking for long turns | In 20 s of nine nodes, three turns computed for 3 ms or more. The tail is the wait for a core, here mostly the host's |
| A 300 µs scheduler slice for every thread (`sched_setattr`) | 99.20 and 99.77% on time, against 99.63 and 99.43 |
| Profile-guided optimisation | Side by side in four pairs, 5% less CPU a call with skewed keys and none with uniform. It adds 3 minutes of CPU to a build, and a profile that goes stale |

The code in huge pages gave 7, 5, 6 and 0% in four rounds side by side. The first cluster to start tended to cost more, which flatters two of those. It is two lines, and stays.

## What is left

About 14 wake-ups for each call of `steady`: 5.6 turns, and 1.5 syncs with one of ours and three of the kernel's workers each besides the turn.
The rest are the generator's, and frames that ring before they are due. A sender could set its receiver's timer to spare those, but
only in a local cluster, so I didn't build it.

Three nodes at 500 calls/s go to sleep eight times for each call, 99% of that in Go's poller. At 50 to 80 µs each, this VM can't serve a call for 300 µs.

`tagalong_wait_seconds` came out of this work. It tells a node that waits for a core from one with long turns or a slow disk.
