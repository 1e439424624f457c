# One gate retires a disk

## The problem

There were four ways to retire a disk, and [only one was checked](../../bugs/disks/unchecked-retirements-lose-groups.md). A check at each would leave the fifth open. But a wiped node must still come back unaided and soon, while some edges are out.

## The choice

The root has one function that ends a disk, and it needs a regional's judgement. A node with an empty store asks the root's owner, again and again, and that regional both counts and writes.

| option | why not |
| --- | --- |
| The joiner counts for itself | An edge would need a connection to every node, and a stolen one could have all regionals read their directories at will |
| The root counts within its write | It knows only the shards, and not the groups |
| Refuse while any fellow voter is out | One always is, so no disk could be replaced. The count goes by retired disks, and takes an absent one for sound |
| Take a retired disk back if it returns | Its peers have stopped waiting for its word, so it may have missed being a witness |
| Hold a node that has only been refused as an ordinary member | It answers probes, so its groups that could be repaired never are. It now plays dead |

So of two edges that start without their volumes, the first is retired and the second held. The groups keep a majority, though not the first edge's replica.

## What it costs

Each judgement has every node read its voters, and every regional its part of the directory, beside their turns.

On real processes (`near-6` with 60,000 groups, all nine nodes on four busy cores, one run), a wiped edge was ready 1.0 s after its start, with another edge paused or not. With none paused, its groups were whole 6.6 s later.
By a profile, the count takes about 2.5 µs for each replica or entry. With 20 million groups a regional has about two million of those, so that is an estimated 5 s of work, shared by four lanes. It has not been run at that size. Joins that come together take that long each.

With 600,000 groups on `near-6`, on a busy machine, each regional had about 800,000 replicas and entries. A count took it 1.0 to 2.0 s of CPU, and `status --can-lose` 1.6 to 1.7 s, in three runs. Beside a paused edge, a wiped edge was ready after 2.3 s, and `remove --dead` took 3.5 s.
Shards now have five voters, so a regional of the full city has three million: about 6 s. A count that takes over 20 s is begun again from nothing, so at some ten million for each regional no disk could be retired. The disks were cached in these runs.

A judgement used to lapse at any change of a member, which a rolling upgrade makes all the time. It now lapses only when another disk is retired. Joins queue at one regional, or each of a domain's would overtake the others.
A first version took over 10 s for eleven joins beside two absent edges, in the simulator. It asked each absent node twice, and waited for every node to hear of each join. A node that is known to be down is now asked once, and a join waits for nobody.
To judge all waiting joins in one count would be faster still. It was not built, since the fifth release can't count for a set of disks.

A node that answers but can't get the news held a removal up for good, which a story of minted names showed once drained nodes passed the gate too. After 2 s it now counts as out.

## What it can't see

A group whose directory entry and replicas are all out of reach. And an entry that is behind its group can hold a node for nothing, until the group has published its move.
