# One wake-up for each event

**Problem.** At an edge's few hundred calls a second a node is asleep when almost every event comes. In a profile of 15
nodes at 1,900 calls/s, 45% of the time was in system calls and 26% in Go's scheduler (the two overlap), against 4% in
serving calls. So the host counts wake-ups, not instructions.

## No goroutine owns the node

Whoever posts an event to an idle loop runs the turn, and frames leave from that turn in writes that can't block. I
didn't build the usual design, a goroutine fed by a channel, to compare. One trap: `net/http` recovers a panic, so a
turn that panicked on a handler's goroutine would have left a node that was up and took no turns. It now ends the process.

## The timer

Go's timers round an idle process's sleep up to whole milliseconds, which is more than the 0.75 ms between two edges of
one domain. `go test -bench Wake ./internal/server/loop`, asking for 750 µs: `time.Sleep` was 341 µs late at p50 and a timerfd
in Go's poller 44 µs. An injected round trip of 1.5 ms comes out 75 µs long at p50, and one of 20 ms 127 µs
(`go test -bench RoundTrip ./internal/server/transport`).

## Injected delay

A frame crosses the real socket at once, stamped, and waits at the receiver. So the machine's own latency falls inside
the delay. But it first cost two wake-ups where a real network costs one. Holding it at the sender costs two as well.

I first judged that the extra one wasn't worth removing, and planned to poll the sockets at a fixed period. On paper
that makes more wake-ups than it saves. What works is that a node nearly always knows of a timer that is due before a
frame sent now could be: it then needn't hear of that frame, and finds it when it next polls. Sockets are sorted into
four epolls by delay, and only those whose delay is shorter than the coming sleep may end it. Their readers are the
same code as ever, run as coroutines.

One far metro, 35 nodes on an 8-core VM, `commute` at 2,500 calls/s for 30 s; one binary, both ways on each of two VMs:

| | a goroutine for each socket | the delay line |
| --- | --- | --- |
| CPU a call | 1,270, 1,077 µs | 980, 1,010 µs |
| context switches a second | 50,800, 47,400 | 36,500, 37,000 |
| `recvfrom` a second, for 19,000 frames | 37,700, 37,000 | 20,500, 20,400 |
| on time | 97.2%, 98.1% | 98.7%, 98.3% |

This is a gain for local clusters alone: it brings their cost closer to that of a real network. The delay line has since become the
loop's poller, which reads every peer; one-poller.md also tells of a fault in it that made frames late.
It moves no frame's due time. Jitter is made by rounding up to a beat of the receiver whose phase keeps changing. Each
frame's extra is still uniform, but those of frames that are close in time are no longer independent.

Two costs are injected on purpose. A new connection carries nothing for two round trips, as TCP and TLS would need. And
a capped link is modelled with fair queueing, so bulk delays a prompt frame by one packet; a link with one queue would be worse.

## Fewer processors

`GOMAXPROCS=1` should stop threads from waking each other. Side by side on a busy machine, at 160 calls/s an edge, it
cut CPU a call from 1,382 to 1,261 µs; but the p99 of strict writes rose from 39 to 51 ms, and takeovers with no fault
from 29 to 343. With 2, on the VM, it was 1,342 µs against 1,430, in one run each, which is within the spread above. A
node keeps the cores that it was given.
