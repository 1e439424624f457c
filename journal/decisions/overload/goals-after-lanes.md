# Two goals for overload, with lanes on threads

## Quiet players beside a noisy function: met, in one run

`overload --capacity 6000 --sample 0.1 --seed 77201` on `far-6-dense-2ms`, with ten cores for the nodes and four for the generator, and 2.7% stolen. The build was the first with lanes on threads.

| on time, % | d766eeff, on six cores | now | goal |
| --- | --- | --- | --- |
| beside a noisy group | 99.99, 99.99 | 100 | 99.5 |
| beside a noisy function | 95.4, 94.6 | 99.63 | 99.5 |
| beside a noisy player | 99.40, 99.91 | 100 | 99.5 |
| at 30,000 calls/s | | 98.9 | |

The noise takes 3.6 cores, and the older runs had six for everything. So the gain may be the rig's, and not the code's; 4ac7e012 was not played on this one. A third of the noisy function's own calls went unanswered.

## Twice an edge's capacity, with Go clients: missed

`bench excess/client --callers 3000 --groups 6000 --duration 6s`, with data in memory. The edge had four cores, and its peers and the load ten. The order was old, new, new, old, with 5.4% stolen.
Each step offers a share of that run's peak in a closed loop. Figures are thousands of calls a second.

| build | the closed loop's peak | in time at 0.5 | at 0.75 | at 1 | at 1.5 | at 2 | answered at 2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4ac7e012 | 55.2, 43.6 | 25.5, 20.3 | 7.5, 6.6 | 11.0, 7.7 | 22.1, 20.2 | 20.8, 21.8 | 30.0, 27.7 |
| f6179fd6 | 52.8, 50.0 | 25.4, 24.5 | 35.8, 35.4 | 13.3, 12.1 | 16.4, 14.9 | 20.8, 23.8 | 37.6, 41.3 |

The peak in time has risen from about 23 to 36 thousand. At twice that, which is the step of 1.5, the edge keeps 42 to 46% of it, where the goal is 90%.
**From 1.5 on it has no more in time than 4ac7e012, and at 1.5 a quarter fewer.** It answers a third more.

The dip is deepest just past the capacity. That fits [what was left before](excess-at-one-edge.md#what-remains): few calls are in time until the queue holds a second of work, and that takes longest when the excess is small. Steps of 6 s are mostly that onset.
We then [traced it, and mended most of it](excess-on-threads.md).
