# Making the generator no kinder than life

## The problem
The published measurements had a list of kindnesses: shared sockets under the admin token, quick syncs, edges that fail alone,
a warm start, and births left out. `static` did as well as `follow` on `commute`, so the headline hardly tested following. Nothing measured overload.

## Decisions
| question | chosen | rejected, and why |
| --- | --- | --- |
| A slower sync | The node holds back the end of each sync on its loop's timer, at one more wake-up | Sleeping in the store's writer needs a thread where AIO needs none, so it would change the cost of a call more |
| Lost packets | Real ones, with `tc` | Delaying a frame by a guess at TCP's recovery would measure the guess. That time runs from one round trip to 200 ms, by what else is in flight |
| Who gets sockets, when files run short | The busiest players. A third of them made 57% of all calls on their own sockets | A random sample, which would put fewer calls on lone sockets |
| Methods that no player may call | A second client under a server's token, behind the same radio | Opening the samples to players would test access rules that no game should have |
| Blaming a cell | Only if the call was resent, waited for the cell, a takeover or a copy, or lost by the hop. In one run that was 91 of its 113 late calls | Every late call during its outage, which hid queues at the standby. All of them still have a row |
| A day's sessions | Sped up, and all ending within the run | Real time needs ten minutes to fill, or a warm start. Sessions cut off by the end would have too many first calls |
| A day's cold start | Waiting three minutes for eviction: 110 of 12,467 replicas were left | Restarting the nodes also costs each group an election, which a night does not |
| A dead generator's record | Check its groups, and shared ones, until a minute before it died | Checking all that is left reports its unrecorded writes as violations. Recording each write before it is sent would double the history |

The rejected ways were reasoned about, and not built.

## What it showed
One run each, on a machine with a load of 30 to 150, so the shares are low:
- `day` on `far-9`, warm, 3,000 players at 1,000 calls/s: a session's first call was 79.7% on time, and its later calls 94.3%. No birth was on time.
- `commute --outages busiest` on `far-9-dense-2ms`: the cell's calls were 96.6% on time while it was out, and 86.0% in the first second. The next answer took 121 and 131 ms.
- `overload --capacity 2000` with six nodes on one core: at five times that, calls in time fell to 5% of the peak, with 4.3 attempts a call and 514 takeovers.
- Played against the last release, the Go client merged overlapping tokens into a format that those nodes refuse.

## Wrong guesses
- I first played `overload` on three edges, to keep it small. They are one domain, so every commit waits for a regional and 35% is the ceiling. The last figures above are from there. Use six.
- I trusted the search for the capacity. On the busy machine trials missed 99% at random, and it settled on 331 calls/s for a cluster that later had 1,359 in time.
  The bar now drops if the gentlest trials all miss it, and the report says when the peak belies the capacity. Builds should be compared at one `--capacity`.
- A noisy neighbour's calls are retried for 5 s, so a calm of 3 s after it leaked into the next stage. It is now 7.
