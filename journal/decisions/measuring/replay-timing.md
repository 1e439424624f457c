# Keeping the generator's timers out of the latency

## The problem
A call waits on three timers in the generator: its scheduled time, the radio out and the radio back. Go on Linux rounds an idle
process's sleep to whole milliseconds, and in the far city a strict call has only a few to spare. A causal read at its own cell
does almost no work, so its median without radio shows the generator's own error: it was 2.1 to 2.3 ms.

## Options
`replay steady` on `far-demo` (500 calls/s) for 8 s, one run each, on a shared 32-core machine under other load. The two batches ran
two minutes apart, and the last column of the plain row shows how much the machine itself varied.

| way | causal read without radio, p50 | lag, p50 | generator CPU a call |
| --- | --- | --- | --- |
| Go's timers alone | 2.1 and 2.3 ms | 0.5 ms | 417 and 552 µs |
| a timerfd beating every 200 µs | 1.2 and 1.0 ms | 0.1 ms | 1,343 and 1,128 µs |
| the same every 500 µs | 1.5 ms | 0.2 ms | 763 µs |
| a timerfd set only for 200 µs ticks in which a timer is due | 1.2 ms | 0.2 ms | 646 µs |

I first chose the last.

## Wrong guesses
- I expected the steady beat to cost a few percent of a core. It cost 0.3 to 0.45, too much for a demo on two cores.
- At 6,000 calls/s the generator took 150 to 215 µs a call, a seventh to a ninth of what the nodes took, and 28% of its profile was the scheduler.
  I batched the two queues that take results and history off the calls' goroutines: 215 µs before, 216 after. I took that out again.
- `GOMAXPROCS=3` against 32 made no difference either (155 and 149 µs).

## Only one timer needs to be punctual
In town the generator took 187 µs a call, and its lag (p99 1.0 ms, p99.9 5.9) alone made 0.1% of calls late. But a phone acts a radio's delay away
from any socket. So the phones now run in batches, up to 1 ms behind the clock, in the order of their own times (`air.go`). A call still leaves at its
scheduled time plus the radio, and ends when its reply was read plus the radio. No phone hears anything early. Garbage is collected a fifth as often.

`replay steady --players 20000 --rate 7000 --duration 25s` on `far-demo`, alternating, at idle priority on a machine with a load of 13 to 25:

| | causal read without radio, p50 | lag p99 | generator CPU a call |
| --- | --- | --- | --- |
| three timers | 0.6 and 1.3 ms | 0.9 and 3.9 ms | 242 and 163 µs |
| one timer | 0.4 and 0.4 ms | 0.8 and 0.3 ms | 184 and 183 µs |

So the error fell, and the CPU did not clearly. Half of it is still the kernel: a write, a read and the wake-ups around them.

Writing to the socket from the timer's own goroutine, to save a wake-up, showed no gain at 15,000 calls/s on a busy machine: 97 and 105 µs against 101 and 91.

The first version was worse in town, with a lag of 35 to 40 ms at p99. I had measured it without outages and at half the rate, and given it one goroutine and four
threads. An outage is news to thousands of phones, and every call waited behind them. Now each metro has a goroutine, there is a thread for each 1,000 calls/s,
and a phone with no call under way takes in its news when there is time, or before its next call. I changed all three at once, so I can't say which mattered most.

## Short turns on a shared core
What was left of the lag was the wait for a core behind a node. Linux since 6.12 lets any thread ask for a short time slice, which gets it a core
sooner and no larger share. `replay steady --players 1500 --rate 2000 --duration 12s --own-sockets 500` on `far-6-dense`, alternating, with nodes and
generator on the same four cores of a machine with a load of 60:

| | lag p99, ms | lag p99.9, ms | calls that it made late | generator CPU a call, µs |
| --- | --- | --- | --- | --- |
| usual slices | 1.4, 1.5, 3.0 | 5.1, 3.7, 6.5 | 0.016, 0.020, 0.205% | 314, 329, 269 |
| **slices of 100 µs** | 1.2, 0.8, 1.1 | 2.8, 2.5, 2.9 | 0.016, 0.008, 0.050% | 368, 336, 344 |

The goal is 0.01%, and on so busy a machine one run in three met it. There is now also a lane for each 4,000 calls/s, where there was one for each metro.

What remains of the error counts against Tagalong, never for it. A late write is reported as the generator's lag; a late read can't be told from queueing.
