# Where a metro's time goes

This is **a third of the full size**, which [has its own table](time-of-the-full-size.md). One run of `commute` at `ed41e38a`, seed 79202, for four minutes: 400 edges, 13 regionals, 1,333,000 players on shared sockets and 200,000 calls/s.
84 virtual machines of 8 cores each held a patch of neighbouring edges and played their players. Each regional had 6 cores. Traffic between machines passed through user-space tunnels, whose round trip is about 2 ms. The report's [method](where-the-time-goes.md) is apart.

It was **76.9% on time**, and 99.53% were answered, on hosts that stole 16% of the time. The check found no wrong answer. The run still counts as failed, since the generators sent 1.8% of the calls over 30 ms late.

| | took | the limit | half of the machines; 90%; the last | where the time went | why the last were last |
| --- | --- | --- | --- | --- | --- |
| seeding 6.7 million groups | 172 s | 85 s: 13 regionals at 6,000 births a second | 138; 149; 172 s | The median machine: 10% computing, 12% kernel, 0.4% disk, 67% idle, 11% stolen. It waits for the directory | A slower machine: 48% stolen, and 1.3 times the mean's work |
| playing | 244.5 s | 240 s, which is the schedule | 241.2; 241.3; 244.5 s | The median machine: 25% computing (19 in the nodes), 23% kernel and tunnel, 0.9% disk, 37% idle, 14% stolen. The 90th percentile of each: 24 in the nodes, 27, 1.0, and 34 stolen | The same machine: 68% stolen |
| reading back | 42 s | 35 s: a call's timeout, and the time that causal groups have to agree | 39.0; 40.6; 42.2 s | 75% idle, waiting for that time to pass | More work: 1.3 times the mean's reads |
| a typical call | 20.0 ms | 13.9 ms: 12 of radio, and the city's delays and a median sync with every group at its caller. It leaves out the tunnel | | Beyond the radio: 2.8 waiting for peers, 1.9 wire and sync, 1.1 in the entry's queue, 1.0 in sockets, 0.8 forwarding, 0.3 generator, **0.1 in the function** | |
| a typical strict write | 22.0 ms | 14.6 ms | | 4.6 waiting for peers, of which about 2 is the tunnel; 2.6 wire and sync; 1.9 queue and sockets | |
| the slowest 1% of calls | 1,883 ms | 18.1 ms | | 1,334 in the generator, 382 in sockets, 90 in the entry's queue, 36 forwarding, 12 peers, 10 a takeover or a route | Slower machines, whose generators starved with their nodes |
| the nodes' CPU for a call | 921 µs | about a third of that, which [a skeleton took](../call-cost/where-the-cpu-goes.md) on other machines | | 4.15 frames, 0.81 syncs and 3.95 packets between machines | |

The machines' shares are each the median over machines for a whole phase, so they needn't add up. The kernel's time stands for sending, and has the waking of threads in it too.

## The late calls follow the hosts

| stolen from a machine | under 5% | 5 to 15% | 15 to 30% | over 30% |
| --- | --- | --- | --- | --- |
| machines | 6 | 45 | 23 | 10 |
| their players on time, % | 97.5 | 87.4 | 71.1 | 35.3 |
| share of all late calls, % | 1 | 29 | 35 | 36 |

As the city came up, a probe with no product in it took over 10 ms for 5.6% of its commits. [The last metro](rungs.md#the-metro-calmer-and-with-more-room) was 87.5% on time with 9% stolen, and had 96.1 and 87.5% in the first two bands.
So we can't show that this build is better or worse there. Its call cost less CPU, 744 µs, on other processors.

## What stands in the way

1. **Waiting for a core, at every hop.** The typical call is within twice its limit, and the tail is a hundred times it. The median machine was 37% idle, yet its nodes' threads stood ready for 64% as long as they ran. A write waits for a core at its entry, at each voter, and in each tunnel. Fewer wake-ups and packets for a call would help most.
2. **Work that a slow host causes.** 231 outages brought 34,000 verdicts, 1.1 million takeovers and 746,000 moves, a third of those for diverting. Frames a call still rose, from 3.8 to 4.4. With neighbours on one machine, a diverted player has nowhere better to go.
3. **Nothing repeats a starved machine's work.** Ten machines made over a third of the late calls. Their generators were starved too, so no design of the cluster could have saved many of those calls here. Generators on machines of their own would show how much is ours.
4. **Hot cells are no longer the main cause.** Cells with over 1,000 calls a second were 72% on time, and the others 81%.
