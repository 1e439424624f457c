# Why a call at 500/s costs fifteen times one at saturation

**Problem.** Three nodes take about 750 µs of CPU a call at 500 calls/s, and under 50 when saturated. The goal is 300. I looked for a design that
avoids the difference, and found none. Figures are from a 32-core virtual machine that other jobs kept busy, and that has no hardware counters.

## Measuring

One binary gave from 570 to 1,050 µs within minutes, so alternating can't show a change of 5%. Two clusters that run **at once on the same four
cores** meet the same noise: a binary against itself gave 692 and 702. Their rates differ a little (491 to 509/s), so that neither is always first.
Each figure below is a mean of four windows of 4 s, over the WebSocket with 4,000 groups.

## Where it goes

A call makes 3.9 sends and 1.1 syncs, and hardly wakes a second thread (0.05 `futex` calls).

| `sendto`, with the wake-up of its receiver | `io_submit` | `epoll_pwait` | `recvfrom` | the guest | all other code |
| --- | --- | --- | --- | --- | --- |
| 21% | 15% | 8% | 3% | about 10% | about 43% |

No function of ours is over 1%. The same code is simply slower. `experiments/cold-caches` walks 64 KiB: a line takes 5 ns with no pause, and
15 to 17 ns after half a millisecond asleep. After 2 ms, the gap between two calls, it takes 18 to 37 ns at p50 and 85 to 150 at p90; a like program had
150 ns at p50 some minutes before. So this host takes a sleeper's caches, and a call pays for each line that it touches on each node.

## What didn't help

| tried, µs a call | without | with |
| --- | --- | --- |
| `O_DSYNC` in place of [two steps](../storage/sync-steps.md): one wake-up fewer for each sync | 781, 828 | 793, 830 |
| `GOMAXPROCS=1` | 752 | 779 |
| Profile-guided optimisation, from a profile at 2,000/s | 656, 803 | 652, 781 |
| All of the program, and most of the guest's code, in huge pages | 828, 866, 822, 808 | 798, 840, 830, 810 |
| An idle-priority spinner on each core, so that none halts (alternating; two windows of 5 s) | 790, 892, 872 | 980, 960, 748 |

Huge pages leave out the program's first 2 MiB, which hold Go's runtime and a third of the samples in our process's own code. Covering them, and the
guest, gave 1.5%, for executable constants and a private copy of the guest's code. The spinners also more than doubled a write's p50.

I didn't build a prefetch of the hot code at each wake-up. It cut a cold walk from 134 ns a line to 15 in one trial, and not at all in another. It would
need a list of lines for each build, and would reach neither the kernel's half nor the data.

## Wrong guesses

- That the count of wake-ups is the cost. `O_DSYNC` removes about one in six and saves nothing: one that soon follows another finds the caches warm.
- That a read's p99 comes from waiting for a write to the same hot group. At 2,000/s it was 1.4 to 2.6 ms with skewed keys, and 1.2 to 4.0 with uniform ones.

Left to try: the short cut for a near entry that is itself a seat, which would save one of a forwarded write's four frames.

## Batched writes to the layer

The store gathered 64 small writes and fetched their places together, and every reader had to settle them first. Its share of a profile had fallen, but
I had never timed it alone. µs of CPU a call at saturation, in six pairs run at once:

| | batched | straight into the layer |
| --- | --- | --- |
| skewed | 52, 51, 45, 48, 38, 43 | 53, 52, 45, 52, 40, 42 |
| uniform | 58, 48, 57, 52, 45, 54 | 57, 53, 56, 51, 45, 54 |

It won five, lost four and tied three. That doesn't pay for the rule, so it is now `experiments/staged-writes`.

## Against the release

The same way, three pairs each, in µs of CPU a call. In one HTTP run db70c67 refused 374 calls as `overloaded`.

| | db70c67 | after |
| --- | --- | --- |
| WebSocket, saturated: skewed; uniform | 54, 51, 49; 58, 63, 59 | 50, 49, 46; 56, 65, 59 |
| HTTP, saturated: skewed; uniform | 87, 91, 90; 91, 109, 91 | 81, 82, 83; 95, 96, 81 |
| WebSocket at 500/s | 798, 764, 855 | 802, 766, 858 |
