# Why calls at a standby were late

## The problem

Of a district's 9.6 million calls, 19,000 were late in a cell that was out: twice the whole allowance. We had taken that for the blind moments before a verdict.
In a smaller run we listed every call (`experiments/busy-outage`) and logged every message. Two thirds of such calls came after an outage's first second. Most of those were a group's first call, which takes it over.

## The least that it can take

| part | ms |
| --- | --- |
| the radio | 12 |
| from the cell to its standby, and back | 2 |
| a [bid's](bids.md) three one-way trips between edges | about 6.5 |
| one sync at the slower voter | 2 |
| all | about 22.5 |

The median was 27.5, so a hiccup of 3 ms made such a call late, and 22% were.

## What the timelines showed

| seen | change |
| --- | --- |
| Runs of bids at 46 ms. One late promise had the next 50 ms of bids ask the regional. The penalty for lateness was meant to stay below a regional's distance, but it grows with syncs, the pace and strain | A voter that can be in time always comes before one that can't |
| 6 to 8 ms from a voter's last promise to its answer. It had started a sync for others just before, and the write had to wait that out. Of two voters, one usually has | A voter that holds a bid starts no sync until the other's promise comes: for 4 ms at most, and once for each sync |
| Each message of a bid, and the client's call, waited for a paced edge's next turn | An edge doesn't pace for 200 ms after a bid has passed through it |
| A voter had missed the owner's last lazy update | [It is sent the bid again](../../bugs/serving/write-in-flight-slows-takeover.md) |
| A renewal's plain election ran against a player's bid | [Renewals wait](staged-verdicts.md) |
| The whole machine stood for 100 ms, 1.5 s after each return | [Clients hear by degrees](telling-clients.md) |

## Each by itself

The reserved disk, in simulated time (`BenchmarkStandby`; ms from the standby's door, with 1 ms of radio):

| a voter waits | first call: median | p90 | p99 | other cells' calls: p99 |
| --- | --- | --- | --- | --- |
| never | 9.8 | 11.2 | 12.4 | 11.3 |
| for as long as a sync takes | 9.3 | 11.4 | 12.5 | 11.3 |
| **for twice that** | 9.2 | 10.2 | 10.9 | 11.3 |

The second row was our first guess. A reservation that ends just before the promise comes is the worst of both.

The choice of voters takes the call after a late promise from 27 ms to under 17 (`TestABidPrefersAVoterThatWasLateToARegional`).

Real processes: `far-9-dense-2ms` on four shared cores, `commute --outages busiest --players 8000 --rate 1200 --duration 50s`, seed 1, which was tuned on. One run a row, with tracing on, and other work landed between them.
These are the cell's calls after an outage's first second.

| build | an inventory's first write: median, ms | its later writes | late, of about 3,660 | stolen |
| --- | --- | --- | --- | --- |
| before, with every edge paced | 27.5 | 24.7 | 327 | 1.3% |
| near voters, the shorter reservation, and no pace | 23.3 | 22.4 | 43 | 0.4% |
| all but the last, with [the doorbell](../call-cost/doorbell.md) in its place | 26.1 | 24.9 | 50 | 0.3% |
| **all** | 25.0 | 23.3 | 66 | 1.4% |

The doorbell wakes a node for prepares and promises, but not for the client's call nor for later writes. The last two rows' late calls differ by less than noise; we kept the margin.

Seed 9 was not traced, and had one run of 48 s for each build. The last row also has other changes of the pace.

| | on time: all calls | in the cell that is out | its first second | p99 of calls whose owner was out, ms | CPU a call, µs | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| before, with the doorbell | 97.3% | 89.0% | 80.9% | 133 | 942 | 0.6% |
| all, with no pace for 1 s after a bid | 98.6% | 95.8% | 85.9% | 155 | 1,021 | 0.9% |
| **for 200 ms, and notices in any order** | 99.1% | 96.9% | 87.7% | 137 | 950 | 0.3% |

**So the goal of 50 ms for that p99 is missed.** Those are the calls of the blind moments.

## Causal writes

In a cell that is out they were late two to three times as often as before [they went to the owner](../bounded-and-causal/causal-writes-at-the-owner.md). The timelines show no fault of their own:
such a write now takes what a strict one does there, 24.9 ms against 24.7. It needs both of the remaining edges, where a site used to need one buddy. So they gain as later strict writes do: 48 of 581 were late in the first row, and 8 in the second.

## Beside a voter that has just returned

With outages that follow each other, 7% of the cell's later calls were still late. We guessed that paced nodes didn't hurry for them. They do: a later write took 22 to 24 ms, as it must.
Joining each late call to its group's elections showed another cause. An edge that goes out as another returns has no time to bring that one up to date, so it lags in every group written meanwhile.

| the voter that lags | what happened | change | first call in the simulator, ms |
| --- | --- | --- | --- |
| another edge | A quarter to two fifths of the bids went to it twice. They took 29 ms in place of 24.5, and 30% were late | For 3 s after a promise has shown a lag, bids to that node carry the whole state if it is within 8 KiB, and otherwise about as much of its last steps | 11.3 to 8.4 |
| the standby | It bid, lost, and passed the call to a voter that then bid twice: 38 ms, all late | If the caller's session is ahead of its seat, it passes the call on at once | 19.7 to 12.6, of which about 3 are the first change's |

The tests are `TestBidsBringTheirPastToAVoterThatLags` and `TestAStandbyThatIsBehindItsCallerMakesNoBid`. The lag could also be guessed from the times of the two verdicts. Promises show it whatever its cause, for the price of one slow call.

## Not built

- **Catching a standby up with no owner.** Only an election could, we thought, so all the groups that it missed would change hands twice. A follower [can](second-hand.md).
- **Handing such a group on to the standby** once it has caught up. Later calls would take 23 ms in place of 27. A handoff forgets whom to give the group back to, and a bid for a busy group can lose again and again.
- **A read that needs no write**, if a quorum's promises show one stamp. It would save a trip, but its reply names an epoch, and an opening write that never commits leaves that epoch to another owner.
- **A voter that syncs the bid as it comes**, and accepts it later. After a crash, no quorum could tell such a write from one whose bid was lost.

## What is left

- The first 40 ms of an outage: its calls are lost until [their clients hear of it](telling-clients.md).
- A group that is born under a name which the absent edge minted takes a plain election, and 37 ms. That was one in 400 of the cell's calls.
- A first call that a lagging standby passes on has only a millisecond or two to spare.
