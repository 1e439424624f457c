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

I chose the last (`alarm_linux.go`). The client sets its own timers, but asks the replay for each delay first, which is where the alarm learns of them.

## Wrong guesses
- I expected the steady beat to cost a few percent of a core. It cost 0.3 to 0.45, too much for a demo on two cores.
- At 6,000 calls/s the generator took 150 to 215 µs a call, a seventh to a ninth of what the nodes took, and 28% of its profile was the scheduler.
  I batched the two queues that take results and history off the calls' goroutines: 215 µs before, 216 after. I took that out again.
- `GOMAXPROCS=3` against 32 made no difference either (155 and 149 µs).

What remains of the error counts against Tagalong, never for it. Only the first timer's share is reported, as the generator's lag.
