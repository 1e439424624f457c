# Debts to replicas that were left behind

## The problem

An idle group sends nothing. So an owner that skipped a replica, because its node was down or swamped, had to remember that. It did so in two lists in memory, and began to send when a verdict was taken back.

Testers found four ways to lose such a note: the owner's own cut, which [brings no verdict](../../bugs/disks/backstop-misses-write-after-short-cut.md); [its restart](../../bugs/disks/missed-birth-stops-shard-of-five.md); an eviction; and a node that is up but doesn't answer.

## The options

| option | why not, or why |
| --- | --- |
| Keep the lists, and look at who is up at each tick | It ends only the first way |
| Keep a group unsettled until all its replicas hold its last write | Every voter wakes every 3 s while one is out, and 2% of edges always are |
| Store a key with every write that a backstop has yet to get | It would also cover an owner that crashes within 2 s of a write. But it adds a put and a delete to most ordinary calls. Not built |
| **Store a key only when a replica is skipped** | A call whose replicas are all up pays one comparison for each answer |

## What we chose

The key names the replica's disk, a rank and the group, so a scan gives [the order of a return](pace-of-a-return.md), at the same pace. An answer that shows the replica to be level deletes it. So does finding that the replica is gone, or that another node has written since, which then has debts of its own.

Passes over a node's debts go on while it is up, with rests that double from a second to five minutes. A voter that has booted may be unable to answer for as long as another is out, and steady retries would load every group that it is owed. Debts of births have passes of their own, at least every 4 s, since the owner is under strength until they have gone. With one pass for all, a lapsed one kept it so for minutes.

A group that has no owner since a restart is touched, which holds an election. A damaged replica touches nothing: it couldn't win.
