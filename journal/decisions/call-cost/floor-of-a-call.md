# What is left to save in a call

**Problem.** A call of the district takes 1.16 times the CPU of the fifth release, which [paced](no-pacing.md). The target is 0.85, so 27% must go, and no call may be later for it.

**Result. The target is missed.** On noisy hosts [one spare voter](../slow-nodes/one-spare.md) saves a tenth of the frames. On calm ones we found only small things.

## The account

`perf` with the kernel, at 5a30b9e1: `steady` on ten edges at 4,000 calls/s, with data in memory, on a virtual EPYC with 5% stolen. One profile of 10 s. A call took 882 µs there.

| | % | for each call |
| --- | --- | --- |
| sleeping, waking and polling | 19 | 4.8 context switches, at 34 µs; 16 `epoll_pwait`, 4.4 `timerfd_settime`, 2.2 `epoll_ctl`, 0.7 `futex` |
| frames, TLS and peers' sockets | 19 | 3.35 frames, at 49 µs |
| clients' sockets and hints | 9 | |
| guests' own code | 7 | |
| starting and serving calls, and the guests' host | 11 | |
| the core, with the store | 16 | 3.2 updates and 2.9 acks |
| ticks, the rest of a turn, and syncs | 8 | 0.7 syncs |
| huge pages for a young heap; Pebble's background | 5; 1 | |

Idle processors' search for work is under 1%, and the runtime's monitor thread 1%. So no hand-off between goroutines is left to remove.

## What each change gains

| change | evidence |
| --- | --- |
| The planner's model is fitted at every 1,024th ping once its gauges have settled, where it was every 64th | Each fit voids the remembered layouts. Searching for them again was 0.9% of 400 edges' CPU at second 35, and 2.2% at second 215. We didn't profile those again |
| Connections' deadlines are looked at on whole seconds | In a program with nothing else, 80 such timers a second took 3.9 context switches each, and on whole seconds 0.15. A connection's rings about every 100 s. No run of nodes was long enough to show it |

## What we left

The simulator played twelve calm edges at 500 calls/s for 8 s, with one seed. The switches are in `experiments/slow-peers/ways.patch`. Times are means, with the radio.

| | frames | syncs | turns | strict write, ms | strict read |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 2.78 | 0.65 | 5.09 | 19.23 | 16.34 |
| the owner's and twin's syncs may wait 1 ms more | 2.75 | 0.59 | 5.01 | 19.32 | 16.34 |
| 2 ms more | 2.73 | 0.56 | 4.95 | 19.55 | 16.36 |
| 1 ms more, and the twin's update waits for 40% of its time | 2.59 | 0.64 | 5.03 | 19.36 | 16.34 |
| a read's frames wait 1 ms more each way | 2.61 | 0.65 | 5.04 | 19.25 | 17.67 |

By the prices above each is worth 1 to 2% of the CPU, and each pays for it in time. These were not built:

| idea | why not |
| --- | --- |
| Gather the far voters' updates, as a backstop's are | Two seconds of gathering saves only 22% of a backstop's, at 400 edges. The far voters' already share frames and syncs with calls |
| Fewer beats; fewer lazy frames to far peers | In a simulated metro of 67 edges beats were 0.09 frames of 3.24, and approaches and renewals with their answers 0.09 |
| Frames with time to spare wake nobody, by a second connection or `SO_RCVLOWAT` | We put it at 2 to 3%, and it spends the time in which the twin shares its syncs |
| Hold back TCP's bare acknowledgements for a few milliseconds | It takes a second system call for each read. After a loss it could stall a small congestion window, and we had no real network to try that on |

## What stands in the way

Two calls in three need a quorum, which is four frames, and one in eight is forwarded. That is 2.9 frames before any are shared, and the simulated district takes 3.1.
Those frames, four wake-ups, the clients and the guests come to about 420 µs of the 882 at the prices above. So the target needs the node's own work halved, and no function of that has 2%.

The other way is fewer wake-ups, for which calls must wait for each other. That is pacing, which gave the release its lower figure and four times the late calls.
