# A call's own CPU at a hundred edges

**Problem.** At the full size a call took 982 µs, against [a floor](floor-of-a-call.md) of about 420 and a target of 735. Earlier profiles were of a dozen edges, where nothing shows that grows with a city or with travel.

**Result. The target is missed.** One whole step could go, for 2 to 3%, and the store gave 0.6%. The rest is as flat as on one machine.

## The account

Go's profiles of a third of the edges in `commute` at 871ef00d: 100 edges on 18 machines, 50,000 calls/s, about 830 µs a call, and 9% stolen. Shares are of both profiles, from seconds 60 and 420. Rows overlap a little.

| | % | what we did |
| --- | --- | --- |
| a follower's or a copy's taking of an update | 5.5 | Its check of the sum is 2.0, which finds the old values. See below |
| approaches, at their entries and owners | 4.8 | They drive placement |
| HTTP, nearly all for spare names | 4.6 | [Clients ask less often](../clients/spare-names.md) |
| the guests' host | 4.3 | Resetting memory is 0.9 |
| allocating | 3.8 | No place has a seventh of the bytes. [The largest stay](way-of-a-call.md) for safety's sake |
| ticks | 2.7 | |
| the planner's decisions | 2.6 | |
| compactions | 0.6, then 2.0 | Apart from time on threads, nothing else grew by a point |
| reads that get past the store's pages | 1.5 at second 420 | |
| the collector | 0.5 at second 420 | |

A line that misses the caches costs these machines about 0.35 µs, to judge by the search for a replica. So a point of CPU is some 25 misses of a call, and a call has well over a thousand.

## The fixes since the sixth release added nothing

`steady` on six edges at 2,000 calls/s for 70 s, as two cities at once: e568804f took 874 µs a call and 871ef00d 877. In their profiles no function of ours differed by over half a point.

## The store's pages

To reach a slot's keys took a Go map, which is three dependent misses, then a slice of pages, the page's first line, and its other lines one by one.
Now a flat table holds a slot's only page in its entry, and a page's lines are fetched together. A layer finds its families in the same kind of table, and fetches their places with a batch's other misses.

In one such pair, with 40 s of `perf`, the store's own code went from 5.6 to 5.0% of the edges' CPU. The whole went from 961 to 950 µs, which is within a pair's noise. A cached slot is also one object fewer for the collector, of an edge's half a million in all.
The price: the table doubles within a turn, as that of the replicas does, and a page counts for 32 bytes more.

## Left alone

| idea | why |
| --- | --- |
| Profile-guided optimisation | Timed four times before, at [0 to 5%](one-poller.md) and [nothing across machines](where-the-cpu-goes.md), for three minutes of CPU in each build |
| The owner sends the hashes of the values that it replaces, so that followers read nothing | The check is there to catch a fault in the owner's memory |
| Collections that take no idle processor | Go does that only for its two-minute timer. We tried to set that period, and the linker refuses the reference unless a flag turns its check off, so a plain `go build` would fail |

## What stands in the way

The kernel and Go's scheduler are about two fifths of an edge's CPU, and the guests' own code 7%. To go from 982 to 735 µs, the other half would have to be halved, and no function of it has 1.5%.
