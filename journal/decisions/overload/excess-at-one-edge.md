# One edge at twice its capacity

**The problem.** At twice its capacity an edge should have 90% of its peak in time. With lanes it had about half, and fewer calls than `303564ee` had with one thread.

**The method.** `bench excess --callers 3000 --groups 6000`, changed to offer fixed rates. The edge had four cores; its peers and the load had eight others. Each caller has a socket, and every answer is checked.
A call is in time within 18 ms of being due. The peak in time is the best of a few short steps of rate: 46,000 to 50,000 calls/s in most runs. The host's speed varied by a third, and each figure is one run.

## Where the time went

At 110,000 calls/s, writing sockets took 29% of the edge's 3.4 cores, reading them 24%, and the lanes 28%. So a refusal costs about 20 µs, of which 13 are the kernel's, and a call about 50. The rest was lost by the rule:

| how it showed | cause | change |
| --- | --- | --- |
| Calls took 8 ms, most were refused, and 0.6 cores idled | A slice of 0.25 ms, while each turn pays for a fork, frames and a sync | The slice grows towards 2 ms while nine calls in ten take under 10 ms |
| Every 5 s, a second or two with 5% in time | While overload was proved again, slices were long and old calls ran. Only the pace bridged that time, and short slices had kept it from starting | Slices stay short then, and the newest go first |
| Calls were late, and the pace didn't start | It timed them from their start, but they had waited to be read | That wait counts |
| For 4 s calls were refused, while others were answered after half a second | Each lane judged alone. We think that one kept its long slices, and so made every turn long | Lanes share their verdicts at each tick |

## Figures

Thousand calls a second in time, over an overload's first 10 or 11 s.

| | callers that never back off: 100 offered | Go clients: 90 offered |
| --- | --- | --- |
| `303564ee`, with 50 offered; its peaks in time were 26 and 30 | 26 | 21 |
| lanes, before | 24, 20 | 26, 11 |
| shared verdicts alone | 30 | |
| all but shared verdicts | 27, 34 | 19, 20 |
| all but the wait to be read | 39, 49 | 21 |
| **all four** | **47, 49** | **31** |

The first run without the wait also held refusals, as below. With all four, Go clients had 2 to 5 thousand in each of the first four seconds, then 30, and 37 to 53 from then on.
A closed loop gave 56 and 56 thousand before, and 55 and 63 with the first three changes.

In the intake's own test, the growing slice alone takes the worst second from 4,000 to over 10,000, and the bridge takes it from 78% of the best to over 90%. `BenchmarkOverload` with heedless callers gains 0 to 5%.

## What lost

- **Holding refusals** for up to 100 ms, to share a send, once a socket ignores its pause (`experiments/excess`). It gave 52 against 47 and 49, which is within the noise. On one core a pair gave 16 against 11, and another 8 against 13 as the host slowed.
  It does nothing for phones that call once a second.
- **Growing the slice until 5% of calls are late.** Calls then took 15 ms on average. In the simulator, where peers are overloaded too, calls in time fell from 10,900 a second to 6,300.
- **A gentler pace**, which fell at 8% late and rose by 2%: 28 against 46, in a run with more stolen time, and no gain in the simulator.

We had expected the cost of a refusal to be the cause. It does bound the result: without shared verdicts, 130 thousand offered left 27 in time.

## What remains

- Few calls are in time until the queue holds a second of work. That takes 1 to 4 s, and longer when the excess is small.
- Fewer calls are answered at all: 62 thousand for Go clients, against 61 and 73.
- Nine nodes on one core were not timed again, nor was a crowd in an outage.
