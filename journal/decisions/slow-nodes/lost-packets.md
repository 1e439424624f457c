# Both lanes, while packets are being lost

## The problem

On real machines, losing 1% of packets made 11% of calls late, with thousands of false takeovers. A call needs about four packets, and has some 8 ms to spare.
TCP resends a packet a round trip after a later one has arrived, or after 200 ms if there is none. Meanwhile it holds up every frame behind it.

## How we measured

The kernel at hand had no `netem`, so the options were compared without real loss. The simulator got a model of Linux's TCP (`internal/tools/sim/streams.go`): frames in order, a resend once a later packet is
acknowledged and a kernel tick has passed, and otherwise a timeout. It has no lost acknowledgements, congestion window or backoff, so it is kinder than life.
All of its calls are strict, where half of the game's need no peer or only one.

`far-12`, 1% lost, 20 s, no outage (`BenchmarkBadWeather`):

| | on time at 60 calls a second an edge | at 300 | false verdicts | frames a call, at 300 |
| --- | --- | --- | --- | --- |
| the hedge alone | 97.17% | 98.85% | 18, 21 | 5.7 |
| and a timeout of 8 ms, as `TCP_RTO_MIN_US` allows | 97.69% | 99.17% | 0, 6 | 5.9 |
| **each frame by both lanes** | **99.94%** | **99.97%** | 0, 0 | 9.3 |

At 60 calls a second, doubling gives 99.74% with 0.1% lost, where it is on only part of the time, and 99.60% with 3%.

We had expected the socket option to do most of it. It ends the long stalls, and so the false verdicts. But any resend costs a further round trip, and that is already too late:
only a copy that is on its way from the start helps. The option also needs Linux 6.15 at both ends, or delayed acknowledgements make it resend needlessly. We left it out.

## The design

A pair of nodes already has a second connection, for snapshots. While packets are being lost, each frame of up to 16 KiB goes by both, and the later one is dropped.
Datagrams would have no queue to be held up in, but need their own encryption and another open port.

A doubled frame names the run that it is for. Otherwise one copy could reach a node before a restart and the other after, and a call that ran would be answered as not applied.

The sender asks the kernel after every 32 frames to a peer. Linux resends many packets needlessly, since its tail probe comes sooner than a delayed acknowledgement, so
those that the peer reports as duplicates don't count. Real clusters without loss never began to double, on a host at a load of up to 130.

One run of the district on 35 machines then lost 1% of its packets. Every node began to double, and there were 62 takeovers. Players on machines whose hosts took under 1% of their time
were 99.6 to 99.9% on time, births aside; where the host took 12%, 90 to 95%. The whole was 97.4%, so the goal of 99.5% is not shown there.

## The price

Twelve real processes with doubling forced on used 927 µs a call against 612. On their four shared cores that took them from 99.98% on time to 98.74%.
We didn't profile it; the bulk lane has goroutines to read and write it, which the prompt lane does without. So doubling is off without loss, and at a node that is strained.
