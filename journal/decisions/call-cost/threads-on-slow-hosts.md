# Threads on slow hosts

## The problem

In the district, with each edge and its generator on a virtual machine of four cores, the hosts stole 15 to 20% in short stalls. So any wake-up could take milliseconds.
With [lanes on threads](lanes-as-actors.md) it was 74.2 and 75.0% on time, at about 1,020 µs a call. With one core for each node, and so no threads, it was 83.0%, at 807 µs.
The hottest edge was 42% on time on 0.92 cores, against 74% on 0.61. Middling edges took threads too.

Threads began once turns lasted for 55% of the time. But a turn also lasts while its thread has no core, and a loop at 55% is far from full: its turns grow, and each call then costs less.

## What threads buy at such an edge

`steady` on six edges at 13,000 calls/s, with nothing stolen. The hottest edge had about 4,100. The ways took turns of 0.4 s in one city, 27 each, and none had more than 0.12% late.

| | CPU a call, µs | sleeps a call | frames | median strict write, ms |
| --- | --- | --- | --- | --- |
| lanes on threads, and the crew | 338 | 3.2 | 1.83 | 8.44 |
| only the lanes | 328 | 3.1 | 1.82 | 8.43 |
| those, each started once in 0.3 ms at most | 328 | 3.6 | 1.80 | 8.64 |
| those, all on the same beat | 326 | 3.4 | 1.79 | 8.56 |
| only the crew | 260 | 1.4 | 1.48 | 8.64 |
| **one thread** | **240** | 1.0 | 1.46 | 8.64 |

So threads bought 0.2 ms for two fifths more CPU. We had expected to win that back by fuller turns of the lanes. But the cost is at the hub: relieved of the lanes' work, it sleeps, and wakes for each event.

## The rule

| threads begin | verdict |
| --- | --- |
| at 55% of the time in turns | No: stolen time counts as load |
| at 80% of a core, by the process's CPU time, as a moving mean | No. An outage left its standby on one full loop for 150 to 300 ms, and its first calls were twice as often late |
| **once turns of 0.6 ms have filled 80% of a core, by CPU time, for 20 ms** | Chosen. Threads make turns short, so this can't keep itself true. They then stay for 0.5 s, and while the work is over 1.2 cores |

The first and the last took turns of 1 s on six edges, with nothing stolen. The first kept its threads a little way into the other's turns, which narrows the difference in CPU.

| first → last | CPU a call, µs | sleeps a call | late, % | without the best and worst fifth of turns |
| --- | --- | --- | --- | --- |
| `steady`, 14,500 calls/s; 17 turns each | 309 → 304 | 2.5 → 2.1 | 0.004 → 0.030 | 0.001 → 0.001 |
| `flaky`, 11,000 calls/s; 31 each | 362 → 346 | 3.4 → 2.6 | 0.27 → 0.88 | 0.006 → 0.062 |

With turns of 0.3 ms in the rule, `flaky` had 2.7% late, or 0.075: a few outages decide those shares. Still, **on a quiet host, early threads seem to meet an outage better**. We chose for the hosts that steal, where they lost nine points.

So we tried early threads only while a close neighbour is out, past doubt (`experiments/lane-threads/beside-an-outage.patch`). Three ways took turns of 1.2 s in 150 s of that `flaky`, and the first 0.4 s of each turn isn't counted.

| 40 turns each | CPU a call, µs | late, % | without the best and worst fifth |
| --- | --- | --- | --- |
| the chosen rule | 258 | 0.41 | 0.041 |
| that, and from 55% beside an outage | 341 | 0.51 | 0.021 |
| always from 55% | 343 | 0.13 | 0.005 |

It took as much more CPU as early threads, without their gain, and was not kept. The price of the chosen rule is thus about 0.3 points in a crowd's outages on a quiet host, for a quarter less CPU.

The crowd of 20,000 was played three times with each, on a machine of 32 cores whose host stole 4 to 52% in five runs of the six. The four of `flaky` failed, with either rule.
`steady` took 436 µs and was 98.1% on time with the first, at 4.5% stolen, and 324 µs and 99.4% with the last, at 0.1%. That is no fair comparison.

## What is left

A hub that takes one lane's turn itself, and hears nothing meanwhile, might save a sixth between 1 and 1.6 cores. It was not built.
A node could also take threads early where it has seen that hand-overs are quick.
