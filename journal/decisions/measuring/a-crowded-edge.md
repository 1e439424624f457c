# What a whole metro showed that a district had hidden

The first run of one metro on today's design had 400 edges at Lanternfield's spacing, 6.7 million groups and 200,000 calls/s. It was 91.9% on time, with a clean check.
Half of its 68 machines were over 96.8%. We profiled nine edges during the run, and found three costs that grow with density, none of them on a call's path.

| seen | share of the edge's CPU | why a district hides it |
| --- | --- | --- |
| An overloaded edge searched for the best seats at every birth | 22%, on an edge that stayed 20 to 30% on time for a minute | No edge there is full, and each has few neighbours to weigh |
| Phones asked for new spare names | 3.4% on a usual edge, and the cause of the searches above | Cells there are 3.5 times as wide, so few players stand on a border |
| Edges copied the metro's table of owners | 11.5%, for over a minute after seeding | The table is a twelfth of the size, and the cost grew with its square |

## A full edge planned every birth afresh

The best seats for one entry are remembered, but only for a world in which all nodes are well. Once the edge called itself full, that answer was unusable, and each
birth or shed group paid for a search of 14 owners. So being overloaded made the edge's own work dearer, and it could not recover.

| option | a birth at a full edge | |
| --- | --- | --- |
| search each time | 265 µs | |
| remember the last birth's seats | not built | It would have left shedding as dear as before |
| **remember a second layout for each entry, under the nodes' present health, for a second** | **1.3 µs** | A neighbour that comes back may be overlooked for that second |

`go test ./internal/node/placement -run '^$' -bench Birth` times it.

## Spare names followed every flicker

A client minted two names within 2 s of any change of entry. In the metro, one call in 22 was the first at a new cell, mostly by players who stand between two. An outage also sent
a whole cell's phones to mint at the standby, at its worst moment, and then again on the way back.

A neighbour's names are nearly as good as one's own: the group is born one hop away. So a client now renews them after 15 to 30 s away from the entry that minted them, and not at all if it returns sooner.
It still does so within 2 s of a leap. The price is that a trade opened during an outage may name the absent edge as its first owner, and wait for an election.

## The table was copied one key at a time

An edge that falls behind its regional's log copies the whole table. Seeding puts every edge behind, and so does a restart. Each key of the copy was inserted like news, by a search of its bucket.

| option | a key | on the wire |
| --- | --- | --- |
| insert each | 230 ns | 9 bytes |
| the same with a tighter loop. We had guessed at five times faster | 178 ns | 9 bytes |
| **send whole buckets, and merge each through a filter of its keys** | **20 ns** | **4 bytes** |

The filter drops about one in seventy of the keys that only the receiver knew. They are hints, and the sender knows nearly all that the receiver does.
`go test ./internal/node/locate -run '^$' -bench CopyOfAMetro` times it.

## A wrong guess

The report blamed 110,000 late causal calls on cold routes, and we suspected players who flicker between two sites. A dense district with nothing overloaded had not one such call in 24,000.
The cause was that a full edge dropped all of its copies, and so forwarded calls that it had answered alone.
