# A twin copies only the peers that may have changed

**Problem.** A lane on a thread reads [a twin](lanes-as-actors.md) of three tables of peers. After each park, and so at each tick, the hub copied all of their records for every lane.
Between parks it copied, for each turn of a lane, all that had been touched since the last. That was 0.6% of the CPU of 100 edges, all of it at the hubs of the busiest. The full size has twelve times as many records.

## Options

| way | verdict |
| --- | --- |
| One copy at each park, which the lanes share | A quarter of the work, and it still grows with the cluster |
| Copy all only after parks other than the tick's | The other parks are frequent too |
| **Each twin lists the records that have been got since it copied them** | Chosen. Records that a list holds from turn to turn count as got each time |

The price is a rule: a record changes only in the turn in which it was got, or in one of those lists. A breach used to show at the next tick, and would now stay hidden. We mended four in the guard, of which one was a callback that waits for a sync.
So the simulator compares each twin with its original after every park.

## What it gains

`BenchmarkTwinsOfATick` has one table of 1,240 peers, and 48 turns of four lanes. It took 61 µs, and takes 9. Its caches are warm, as a node's are not. We didn't time it in a city.

With it, a turn no longer walks all lazy outboxes three or four times to find that none is due. That was about 0.4% in the same profile.
