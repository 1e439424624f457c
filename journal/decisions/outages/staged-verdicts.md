# A verdict acts in stages

## The problem

A verdict comes within 25 ms, and hosts stall for longer than that. With stalls of 5 to 100 ms for 5% of the time and no outage, nine edges had about 300 verdicts and 800 takeovers a minute.
Many of those takeovers were for a copy's renewal, which nobody waited for. And a verdict of 10 ms beside a real outage had large groups copied to new seats.

## The design

| from | a verdict |
| --- | --- |
| at once | steers calls, lets a client's call take its group over, and is told to clients |
| 150 ms | lets a renewal, another request at leisure, or a due timer take a group over; and lets a group with a second voter down replace its seats |
| 35 s | has all the node's seats replaced |

A node that has said goodbye is past doubt. 150 ms outlasts those stalls. A longer wait would keep the groups of a domain that is really out on their regional for longer.

It also puts takeovers in order: a busy group is taken by its player's bid, in one round, before any renewal starts a plain election that the call would have to wait out.

In the simulator, twelve stalls of 160 ms cost a group with one copy two takeovers, and now none (`TestRenewalsTakeNothingFromAnOwnerThatStalls`).
A stall beside an outage changed a busy group's voters, and now doesn't (`TestAStallBesideAnOutageReplacesNoSeat`).
Real outages are hidden about as soon. In `replay failover`, run side by side, the next answer came after 71 ms before and 73 now at the median of 40, and 108 and 119 at worst.

## Left out

- **A pulse that remembers stalls for a minute**, and allows for half as much again. A prototype halved false verdicts, with no gain in late calls that could be told from noise. It also has a noisy edge's real outage noticed up to 40 ms later,
  which about doubles the blind time, and in long runs two verdicts in three were true.
- **No new causal sites at a standby during a young verdict.** The prototype opened 29 a minute in place of 242. But an entry that is cut off just then would have none.
