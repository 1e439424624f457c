# A name that has lost its disks is born elsewhere

## The problem

A [minted name](minted-names.md) fixes its first seats, and no repair covers a name that no disk knows of. So an unused name *lapsed* with one lost disk: calls to it failed for good,
and a message to it was retried for ever while `status` was healthy. The simulator passed only because it sent no messages to minted names in runs that lost disks.

The same gap, that a group can exist before the directory knows, gave two more wrong answers. A list or a backup claimed to be whole though a newborn's holders were all out.
And a birth could slip between the check and the commit of a change of level.

## Options for a lapsed name

These were judged on paper. Only the last was built.

| option | why not |
| --- | --- |
| Bounce the message | The group may exist, unlisted, and have run it. The retry then runs it twice |
| List it as failed, and have clients swap their spares | The message never arrives, and a name that two players have already shared can't be swapped |
| Bear it on the seats that are left | One more loss before the repair ends it. After two losses there is no quorum at all |
| Enter each name in the directory when it is minted | An entry for good, and a trip between metros, for every spare name |
| **Prove it unused, and bear it as a chosen name** | |

The first two need that proof as well, to be safe. Once there is one, the name may as well work.

**The proof.** A seat begins a group without the directory only if nothing about its nodes or its level has changed since the minting. That can never become true again, so it needs no record on disk.
The entry asks each surviving seat to catch up with the catalog, and to enter any unlisted group that it holds. The directory then takes the first birth that it is offered, as it always has.
A group that has answered a call is on most of its first seats, and a cluster isn't healthy after a loss until that group is listed. So with one disk lost at a time, a survivor holds it or the directory does.

If both of its disks are lost together before it is listed, it can't be told from an unused name, and begins empty. It used to stay out of service. That is outside the assumptions, and the price of every other lapsed name working.

The new group may have a seat with the same ID as one of the old. So nodes now ignore a retired disk: in a story, a removed node that lived on began the old group on it.
The proof also overlooked seats that hold nothing. A first owner could enlist new seats before any write had committed, and be lost. Those stood in the new group's way for ever,
which random faults around a birth showed. It now waits for that first commit.

## A list that knows when it isn't whole

A cut-off pair can bear a group at any time, so no list can be sure beside one. It can only say so, and the question is how seldom.

| a list fails if | why not |
| --- | --- |
| any two nodes are silent | With 2% of 1,000 edges out, always |
| a seat says that it has minted with two silent nodes | That seat may be silent too, or have lost its disk |
| **most of a set of first seats are silent, and the root records the sets** | |

The sets are kept out of the nodes' copies of the catalog, where each would have cost every node a pull. A restarted node's answer counts only where its vote would.

At first a node recorded every set that it chose, for each function, for good. But its choice changes with each neighbour's outage, and every old set is another way for a list to fail.
To record a node's whole pool of partners instead would be small, but any two of ten are out far more often than two of three. So:

- Minting goes by *eras* of an hour, and a name is born without the directory only in its own era or the next. The root's owner drops older sets, and those that have lost a disk, once their seats have answered.
- A node mints for four sets an era, unless none of those has a quorum up. While the root has yet to record its best, it uses one that is recorded, so it goes on while the root is out.

That bounds 1,200 edges to about 9,600 keys of some 30 bytes, whatever the functions, and to 1.3 requests a second for each function that mints.
In the simulator, 24 edges that mint through 24 outages an era kept 48, 93 and 83 sets in three eras (`go test ./internal/tools/sim/moves -run FewBirthplaces -v`).

The list gives every name that it has, and fails in place of its last page. So a backup saves all that it can, and a client that reads to the end can't take it for whole.

## A change of level

A deploy can't lock 1,024 shards, and a lock that it left behind would stop births for good. It leaves a notice in the root, which every regional and first seat must have seen before it looks for groups.
A shard withdraws a notice before it admits a birth, and the deploy commits only if its notice still stands. Shards also set a newborn's level, since an entry may be behind.
So a change of level is now refused while one of those nodes is out, and names it.

## Evidence

Each rule has a mutant, and a story in `internal/tools/sim/moves/lapsed.go` that catches it, and the seeds send messages to minted names under every fault again.
Two older stories stopped catching theirs, because a seat now refuses earlier. They were changed so that a seat which is behind does the bearing.
