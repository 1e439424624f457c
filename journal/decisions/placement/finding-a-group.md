# Every edge knows its metro's owners

## The problem

A call with no token, at an entry that had not seen the group, asked six neighbours and the directory. A directory shard is 20 to 56 ms away.
In the simulator's far town, of 300 first writes from up to 15 km away, 54% were on time and the rest took about 60 ms. The same writes with a token were
all on time, at a median of 22.6 ms. That is the floor: the radio, the way to the owner, and one quorum round.

## Options

The second and third were only worked out on paper.

| option | adds to a first call | upkeep | trouble |
| --- | --- | --- | --- |
| Ask more neighbours | a round trip to one that has a seat | none | 400 messages a lookup to cover a metro |
| Hints spread by hash over a domain's edges, and the call passed on | about 1 ms, and a queue | each move goes to 50 domains | A call from 20 km has under 1 ms to spare. A silent edge takes its share of hints with it |
| Ask the regional | 20 ms | little | Always late in the far city |
| **A whole lossy table at each edge** | nothing | each move goes to 400 edges, in batches | Memory |

A slot is 4 bytes: 20 bits of the name's hash, and a node's number. Another 16 bits choose the bucket. All nodes have the same buckets and differ only in their depth,
so any table can be copied into any other. A player has up to three slots of its own, for [the word that brings its groups](turning-up.md).

Edges pull from a regional's log, with a cursor. Pushing is simpler, but edges are out 2% of the time, and each would lack 2% of all moves for good.
Nothing is stored: a node that starts copies a table, and announces the groups that it owns at 1,280 seats a second. Takeovers are not announced.
An outage makes thousands, and the old owner is soon back and knows the way.

## Results

`go test ./internal/tools/sim/... -v -run 'FirstCallFinds|TableOfOwners'`, and with `-sim.large`:

| first write, up to 15 km | on time | median | worst |
| --- | --- | --- | --- |
| before, 105 nodes | 54% | 28.8 ms | 64.8 ms |
| after | 100% | 22.6 ms | 27.6 ms |
| after, 1,240 nodes | 100% | 22.9 ms | 26.0 ms |
| with a token, 1,240 nodes | 100% | 22.8 ms | 25.8 ms |

| messages received a second, at most, at 1,240 nodes | an edge | a regional |
| --- | --- | --- |
| idle | 0 | 9.5 |
| 500 births a second in one metro | 1.8 | 392 |

An idle edge sends one ask in 10 s. Most of a regional's messages are reports that another has passed on, and those share frames. Messages are bounded by the batches: two reports
a second from each edge. Bytes grow with moves. By arithmetic, 5,000 moves of personal groups a second are 90 KB/s to each edge, and 2.8 MB/s from each regional.

`go test -bench FullMetro ./internal/node/locate` fills a 2 GiB edge's table with 6.7 million groups and 2 million places of players. Its slots take 35.7 MB.
It finds 99.96% of the groups, and mistakes 0.02% of unknown names for known ones, which costs those a hop. A 512 MiB edge holds 2.6 million slots: the players, and the latest groups.

## What we got wrong

- A sighting took 2 µs on a busy machine, nearly all of it waiting for memory. A page of 4,096 would have held the node for 8 ms. An edge now takes in about 500 at a tick,
  which also bounds a metro to 20,000 sightings a second before its edges fall behind.
- We first trusted a token over the table. A traveller's token often names the owner before last, and a tenth of a party's first calls went round by it. The entry now tries the nearer of the two.
- A restarted node's first ask was dropped, since no frame leaves before its run is on disk. It then waited 10 s.

## Left

A group in another metro is still found through the directory: 107 ms, where 70 is the floor. So is one whose owner is down, after the entry has found that out.
Three slots for a player are a guess.
