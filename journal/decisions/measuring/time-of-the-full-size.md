# Where the time goes at the full size

One run of `commute` at `5bbfe2df`, seed 79403, for ten minutes: 1,200 edges, 40 regionals, 4 million players on shared sockets, 20 million groups and 600,000 calls/s, with 24 edges always out.
215 virtual machines of 8 cores each held a patch of about six neighbouring edges, and played their players. Each regional had 6 cores. So an edge and its generator had 1.4 cores, where the brief gives an edge four.
Traffic between machines passed through user-space tunnels on the same cores, whose round trip is about 2 ms. The report's [method](where-the-time-goes.md) is apart.

It was **58.0% on time**, and 98.6% were answered, on hosts that stole 15.7% of the time. [The run failed](last-rungs.md#the-full-size), and its check was not clean. [An earlier release](full-size.md) had 75.2% on about as many machines, with 6.3% stolen.

| | took | the limit, and how it is counted | half of the machines; 90%; the last | where the time went, on the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| seeding | 300 s | 83 s: 40 regionals at 6,000 births a second | 263; 288; 300 s | 9% computing, 12% kernel, 0.4% disk, 63% idle, 14% stolen. It waits for the directory, [most of whose regionals rested](../../bugs/serving/most-regionals-rest-at-once.md) | A slower machine: 53% stolen, with 0.9 times the mean's work |
| playing | 611.5 s | 600 s, which is the schedule | 601.3; 602.9; 611.5 s, and one never | 30% computing (24 in the nodes), 25% kernel and tunnel, 0.9% disk, 29% idle, 13% stolen. Some thread waited for a core 39% of the time | More work: 1.3 times the mean's calls, on a machine that was 70% busy. The one that never ended had about half of its time stolen |
| reading back | over 197 s | 35 s: a call's timeout, and the time that causal groups have to agree | 102; 194; interrupted at 197 s | 19% computing, 18% kernel, 0.2% disk, 49% idle, 11% stolen | Waiting for others: a few reads timed out again and again. `status` showed many edges unable to reach some others |
| a typical call | 25.6 ms | 14.0 ms: 12 of radio, and the city's delays and a median sync with every group at its caller. It leaves out the tunnel | | Beyond the radio: 4.9 waiting for peers, 2.4 in the entry's queue, 2.0 wire and sync, 1.7 in sockets, 1.6 forwarding, 0.8 generator, **0.1 in the function** | |
| a typical strict write | 29.2 ms | 14.9 ms | | 8.3 waiting for peers, of which about 2 is the tunnel; 2.9 wire and sync; 3.9 queue and sockets | |
| the slowest 1% of answered calls | 9,936 ms | 16.4 ms | | 5,891 in the generator, 3,640 in sockets, 194 in earlier attempts, 89 in the entry's queue, 47 forwarding, 29 peers, 28 a takeover or a route | Machines that were full or starved, and their generators with them. Another 1.4% of calls were refused, nearly all as `overloaded` |
| the nodes' CPU for a call | 982 µs | about 420 µs: [its frames, wake-ups, clients and guests](../call-cost/floor-of-a-call.md), counted on another machine | | 4.7 frames, 0.66 syncs and 4.6 packets between machines | |

The machines' shares are each the median over machines for a whole phase, so they needn't add up. The kernel's time stands for sending, and has the waking of threads in it too.

## The share falls, and the hosts don't explain that

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on time, % | 62.3 | 64.2 | 65.4 | 61.5 | 56.6 | 55.0 | 55.1 | 55.1 | 53.4 | 51.6 |
| stolen, % | 19.8 | 18.1 | 16.5 | 15.8 | 15.8 | 13.9 | 13.6 | 13.5 | 14.6 | 15.6 |
| on time in stretches of 5 s when the player's machine lost under 5% | 89.1 | 87.8 | 86.2 | 83.7 | 75.2 | 71.3 | 71.8 | 69.8 | 68.2 | 66.3 |
| frames a call | 3.85 | 4.12 | 4.35 | 4.55 | 4.76 | 4.93 | 4.99 | 5.08 | 5.06 | 5.06 |
| the nodes' CPU a call, µs | 892 | 885 | 914 | 951 | 997 | 1,039 | 1,030 | 1,033 | 1,035 | 1,017 |

## What stands in the way

The typical call is within twice its limit. The tail is six hundred times it, and four calls in ten are late.

1. **The machines were full.** The median one was 55% busy with 13% stolen, and its nodes' threads stood ready for 1.15 times as long as they ran. Nine late calls in ten are put down to queueing. [A metro](last-rungs.md#a-metro-amid-three-troubles) on machines that were 42% busy had 0.5 and 86.9%.
   To be as idle as those, the full size needs some 2,250 cores for its edges in place of 1,720, or a call a quarter cheaper. [No function takes 2%](../call-cost/floor-of-a-call.md) of what is left of a call.
2. **A call's work grows, and that is ours.** Frames a call rose by 31%. Placement made 5.6 million moves and copied 71 GB. It gave 2.1 million of them the reason "late", seven times the metro's rate for each call, and those for "closer" halved.
   That reason follows measured round trips, which grow when machines are full, and it makes even an idle group worth moving. So load may make moves, and moves load. We have not told that from the commuters, who are also farther from home by then.
3. **The cluster did not calm when the game ended.** A minute and more later the median machine was still 30% busy. In a profile of three machines' edges, two of them among the busiest, a quarter of the CPU went to chores, such as checking on lagging replicas. We have not traced this, and no test shows it.
4. **Starved hosts.** Stretches with over 20% stolen had 29% of the calls and 46% of the late ones. Nothing repeats a starved machine's work, and its generator starves too.
