# Measuring a crowd, and not its generator

## The problem

A process may have 20,000 open files on our machines. `--own-sockets all` gave 6,400 of 20,000 players their own sockets, at three files each, and in an outage they wanted more.
The generator refused them, fell a second behind, and [didn't say so](../../bugs/tools/replay-hides-its-own-lag.md).

## The design

The replay now starts itself again as parts, and merges them. Parts already existed for many machines, so this adds only the launching. They cost 40 s more, since each must wait out the time in which another's causal writes may spread.
`experiments/crowd/play` starts a city, plays a case with any two builds, and sums it up. The generator gets 12 of 32 cores.

Each step showed the next limit:

| try | what happened | change |
| --- | --- | --- |
| All 20,000 players, in five parts | A hot edge is the entry or the standby of most of them, and gives clients about 14,500 of its own 20,000 files. It refused the rest, and the operator too. `steady` was 60.5% on time and `flaky` 24.6%, with 5 and 7% stolen. Two parks did not end in 290 s | `all` stops where the busiest node's files do: at 13,200 players here |
| The same | `connect` took 29% of the generator. We take that for the kernel's search for a free port, once half of those towards one node are in use | Connections come from 64 loopback addresses. It was not among the large items of the next profile |
| The same | 52,000 probes in 30 s | [The clients open fewer connections](../clients/connections-in-a-crowd.md) |
| 13,200 in three parts, at four files each | `flaky` passed. In the park's worst seconds phones still lacked files, and 2.1% of calls left late | Parts are filled to two thirds |

We had assumed that only the generator lacked files. On an edge with a higher limit, all 20,000 would have their own.
**So `all` is now twice the sockets that it was,** and older figures for a crowd compare with `--own-sockets 6400`.

4ac7e012 differs from today's generator in two ways. It took any causal write at a cut-off site, which today's check forbids, so the script has its own check judge the history. And it refuses scripts that today's command builds, so its own deploys the raid.

## 4ac7e012, measured again

On a virtual AMD EPYC of 32 cores that ran nothing else, with data in memory, one run each. The phones have today's client, and 13,200 of them their own sockets.

```sh
experiments/crowd/play ./tagalong-4ac7e012 ./tagalong flaky 30 --seed 77102
```

| case | stolen, % | on time, % | refused, % | CPU a call, µs | the busiest node, cores | generator's lag, p99 | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `flaky`, 30 s | 0.13 | 53.6 | 0.56 | 388 | 1.8 | 0.9 ms | passed |

It was that machine's first run, which is usually its worst. The machine was 34% busy, and 73% of the late calls queued. With the generator out of the way, the limit is plainly the edge's one loop.

## The park

At f6179fd6, with lanes on threads, seed 77103 and 0.55% stolen. **The run failed for its generator,** as in the last row above, so these figures only show the shape.

| minute | calls/s | on time, % | CPU a call, µs |
| --- | --- | --- | --- |
| 1 | 5,200 | 97.8 | 1,050 |
| 2 | 15,500 | 86.6 | 731 |
| 3 | 20,400 | 65.8 | 702 |

In all it was 77.7% on time, and 0.56% were refused. Every watcher saw its last hit. It falls with its load: in the last minute there are as many pushes as calls, and the two hot edges take 3.2 of their four cores.
No one item fills them: the lanes' turns take 37%, the hub's loop 20%, and writing to sockets 12%. The run had 65,000 takeovers and 22,000 moves, and three late calls in four queued.
