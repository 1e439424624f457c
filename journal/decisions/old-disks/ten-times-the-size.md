# Costs that grew with the cluster

## The problem

We read the node for work that it does for each member, and timed it at Lanternfield's 1,240 nodes and at ten times that. No cluster of 12,400 was run:
all figures here are from Go benchmarks on two cores of a busy virtual machine, or from the simulator.

`go test -run NONE -bench 'ChangeOf|FullBorough' ./internal/node/...`

| within one turn | 1,240 nodes, before and after | 12,400, before and after |
| --- | --- | --- |
| Every node, when a member joins, drains or moves: its watchers, neighbours and first birth | 10.9 ms, 0.9 ms | 1,150 ms, 3.0 ms |
| The same when only a member's disk, address or release is new | 10.9 ms, nothing | 1,150 ms, nothing |
| The root's owner, after any change, such as a restart. Its keys are in memory here | 2.7 ms, 0.08 ms | 24 ms, 0.86 ms |

## Who watches whom

A node found those that it watches by finding every node's watchers, each by a pass over a metro.

| option | against it |
| --- | --- |
| Look only among its 48 nearest edges | An outlying edge's watcher has 48 nearer ones, and would never know |
| Let a beat appoint its watcher | A watcher that restarts wouldn't miss a node that is already silent |
| A spatial index | More code, for the last two milliseconds |
| **Rule itself out by any two better watchers** | It still visits each node, for a few steps |

The answers are exactly the old ones. The atlas is updated in place, and only if a change bears on a plan. Of the 3 ms, half is the first birth, which finds the partners of a dozen edges.

## The root

Each restart changes the root. Its owner then read, decoded and hashed all its entries, two for each node, for everyone who asked for the news.
An index by version would have been a new format. Instead the owner starts from its own copy of the catalog, and remembers the names that it has lately put. Each name is checked against the root,
since its put may not have committed, and all is read as before if one is wrong. Other nodes no longer copy their members and entries for a restart.

What is left is the seal, a hash over the sums of all entries, which every node still works out for each change: under a millisecond at 12,400. A tree of hashes would end that, in a new format.

## The table of owners

At ten times the size a metro has 4,133 nodes, where a slot can number 4,096. It has eight times the groups that an edge's table holds, and more moves than an edge can read.

| option | against it |
| --- | --- |
| Wider slots | Mends only the numbers |
| Each edge keeps the owners near it, from a feed that its regional filters | No borders. But each regional keeps the whole metro, hears from 132 others, and reads 430 MB for each edge that starts |
| **Boroughs: halve the metro until each part has about 600 edges or fewer** | A call with no token for a group across a border asks the directory |

No message changed: a borough is to the table what a metro was. Those of 12,400 nodes have 476 to 524 edges. Lanternfield's metros stay whole.
The cut is at the edges' centre, not their median, which needs no sort; so a lopsided metro gets uneven boroughs. Edges stand in for groups, and a crowded borough's table forgets sooner.

With three places for each player, a fiftieth of 2 GiB found 93.6% of a metro's groups, and 68.3% in a borough of 500 edges. The limit is now a thirty-second. The tables then take 44 and 54 MB, and find 99.98% or more.

## A lost disk

Every node searched all its seats, also when an edge joined in a new domain. [We had rejected](repair-at-size.md) skipping strangers, because it rests on records that an old disk may lack.
But each start searches all seats anyway. So a filter of 8 KiB, only in memory, notes the disks that the last search met, and those of each seat stored since. Only a node whose filter has the lost disk searches.
A new domain starts a search only where there were under five.

A stranger's disk may still have owed this node the news that a seat is needless. So the scrub goes on, but for a stranger it first rests five times as long as its last pass took.

The regionals still read their shards once for each lost disk, beside their turns, since an unborn group is nowhere else. That is the same work for each regional at any size, but it comes more often.
An index by node would add three to five writes to each birth and move. A drain read the whole directory every few seconds until it ended: it now follows the entries that it found, and reads all again at its end.

## What a profile added

We had 12,000 edges of other metros join a simulated city of 15 nodes, without running them, and profiled a minute with six restarts.
A start took 320 ms, most of it to put each member in its place in a list. In order of name it takes 130 ms.

## What we got wrong

- We expected plans to cost more with 400 regionals to choose from. A move's takes 7 µs at both sizes, since an entry's best seats are kept.
- The filter's mutant survived its story. A new disk counted as a new domain, so in a small cluster every node still searched.

## Left

- Appraisals, sightings and the list of those that are down still visit every member: together 1.7 ms a second among 12,000, of which appraisals are 1.1.
- A player who is in no table is asked for in every borough of the nearest metros: 23 messages at ten times the size.
- [Starting everything at once, and `status`](../measuring/scale.md#ten-times-lanternfield-on-paper).
