# Where the town's late calls come from

The far town was 99.5% on time, and the report put half of the misses down to "queueing", which only means "none of the others".
So we wrote down every call (time, cell, entry, owner, path) and every turn over 5 ms, and sorted the late calls by what was out at that moment.

Figures are single runs of `commute` on seed 11, which was tuned on, with all 105 nodes and the generator on one 32-core virtual machine.
**That machine is the largest cause.** Two runs ten minutes apart, with little between their builds, cost 833 and 1,074 µs of CPU a call and were 99.84 and 99.41% on time.
`vmstat` showed no steal in either; the first was rotating scheduler settings (below), and the second was being profiled for half a minute. So a change counts here only where we could point at the calls that it mended.

| late calls of 1.85 million, in 120 s | at 833 µs a call | at 1,006 µs |
| --- | --- | --- |
| nothing near is out | 954 | 4,974 |
| an outage's first 250 ms | 477 | 542 |
| the player's cell is out, after that | 728 | 1,488 |
| the cell has been back for under 3 s | 132 | 342 |
| the owner is out, and the cell is not | 190 | 296 |
| one or two of the owner's nearest partners are out | 457 | 999 |

Even the better column has 0.16% late, and 0.30% of personal strict calls. The second row alone is a quarter of the 0.1% that the last goal allows, and
about a quarter of the column meets two edges out at once.

## What the list showed

| the calls | cause | change |
| --- | --- | --- |
| A cell's calls entered at its *third* entry for a whole outage | [An old accusation](../outages/client-outages.md#two-entries-that-accuse-each-other) | In both clients |
| 1,224 of 4,142 calls from one cell that was out were late, all answered by a twin that wasn't the clients' standby | A newborn stays at its entry unless another *layout* is 7.5 ms cheaper. That was meant for other *owners*, but it also beat the polished layout of the same owner. So noise in the pings chose the heir, and for good, since a move must speed up the usual call | The bias now counts only against other owners. In the planner's test 9 of 96 cells had an heir 0.5 to 4 ms too slow, and none has now |
| An heir's first call, the first after an eviction, and those that met a move had no short cut | It was refused until the owner's first write had committed. But a published config is known to be committed, and the owner's own count already relied on that | One condition for both. Side by side in `handoff`, a move added 7.1 and 7.3 ms at p99, against 7.9 and 9.0 |
| From the fourth minute, each large cell's outage made 600 to 1,100 calls late on 60 to 90 nodes; in the first minute, under 100 | Idle groups left memory after 3 minutes, so each election first read its seat back, on three nodes. The edges were using a quarter of their memory | A node at work keeps them for an hour, within its budget |
| 7,400 calls, nearly all writes, in the run's first two seconds, of up to 0.6 s | A store that had been quiet for a second flushed. The pause after seeding set off all 105 at once, on one disk | It waits for four. 591 were late there in the next run |

With the last two, a run of five minutes went from 99.25 to 99.48%, at 1,069 and 1,049 µs a call. Our trial runs had lasted two minutes, and could not have shown the evictions.

## Wrong guesses

- **Garbage collection makes the stalls.** The busiest nodes collected every 10 to 25 s, and stalled every second, at other times.
- **Then the kernel's scheduler does.** Half of the CPU samples within long turns were the disk's interrupts, which all land on one core and pull the
  woken thread there. And a thread may keep a core for 2.8 ms while others wake behind it. We rotated live nodes through the settings every few seconds
  (`experiments/scheduling`), so that the host's moods would fall on all alike:

  | late, % of calls with at most a partner out | defaults | slices of 0.1 ms | off the disk's core | both |
  | --- | --- | --- | --- | --- |
  | a good run | 0.059 | 0.034 | 0.063 | |
  | a slow run | 0.51 | 0.64 | 0.39 | 0.42 |
  | overloaded, at 21,000 calls/s | 3.3 | 3.6 | 3.1 | 4.6 |

  No column wins in every row, and one setting's rounds differ tenfold. Leaving the disk's core may save a fifth on a slow day, but only where a hundred nodes
  share a disk. [A closer look](../storage/shared-syncs.md#the-disks-core) later found that it saves half.
- **Five edges and no regional** would end the misses of two edges out: see [the replica menu](../placement/replica-menu.md#five-edges-and-no-regional).
- **`dither` loses calls.** At the town's full load 337 calls timed out with no fault, all sent in the last 30 ms. The generator's goroutine that moves the players was seconds behind,
  and nobody read answers while it caught up. It now stops with the clock, and the report shows its lag.

## What is left

- **A collapse** of two runs on a second machine. We later [traced it to the generator](../overload/collapse.md).
- **The machine.** At 65% busy a call's six or so wake-ups each have a small chance of waiting 10 ms. Much of that turned out to be [the one disk](../storage/shared-syncs.md).
- **A node that returns just as its heir goes out.** It still believes that it owns its groups, so nobody stands for them, and each first call takes 120 to 150 ms.
  That was about 500 of 24,000 late calls in the five-minute run. It has [since been mended](../outages/takeover.md#outages-that-overlap), in the simulator's count.
- **`static` is as good as `follow`** while a metro is 30 km wide: a strict write from 10 ms away took 26.8 ms at the median. No accounting will make its misses five times ours.
