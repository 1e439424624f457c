# Recovering a group that has lost its majority

## The problem

A group with most of its disks gone never answered again, though a replica with nearly every write was often left. No command could read that replica. Only a backup helped, under another name. A group whose replicas all had the same fault [couldn't even be deleted](../../bugs/disks/shared-fault-blocks-delete.md).

## The choice

The group begins its next generation, as a revived one does, so that all that is left of the old loses every comparison. [The rules](../../../docs/internals/old-disks.md#recovering-a-group) are in the docs.

| option | why not |
| --- | --- |
| Export the replica, end the group, revive it and import | To end the group deletes the replica, so the only copy is in the memory of a command that may be interrupted. The revived group is also empty for a moment |
| The survivor becomes the only voter, and grows | Its first writes would be saved on one disk |
| The survivor rewrites its config, in the same generation | Its ballots and positions may lie below those of a voter that returns |
| Promote the replica first, and then tell the directory | Two commands could promote two replicas |
| Recover while the missing nodes are merely silent | They may be a living majority. Their removal is the operator's word that they are not, and it has every node refuse their votes |

The directory's write is the one point of decision. The chosen replica would obey that entry by deleting itself, so it is promoted at that very place, and a recovery that is interrupted ends by itself.

## Old voters that come back

No other node hears a retired disk. But two that wake together are a quorum, and in the simulator they answered a waiting write before the news reached them. So a node that has been away reads the root before it serves as an owner, which costs it one round trip, or a second if the root is out of reach.
That alone still failed, in take 4 of the story: a removal and a recovery took under 2 s, so the nodes had not been away for long enough to ask. Hence the wait after a retirement.

What is left is a majority that runs on, cut off together, with clients. Only a lease on the root could stop it, and every group would then stop whenever its edges lost the regionals for that long. That is a worse trade for a command whose premise is that those nodes are dead, so the docs state it.

## Wrong guesses

- A sound replica was at first preferred to a later one that is damaged. Of two replicas that differ, one is right, so that threw saved writes away without `--force`. The latest is now chosen, and the operator decides.
- Replicas were described in JSON, which refused an empty voter's level. Its node then seemed silent, and 7 of 1,500 seeds never ended their recovery. Another 10 crashed on a short-cut write of the old generation.

## Speed

On real processes (`near-6`, all nodes on four busy cores, one run), four of six edges were given up, and `recover --all` brought 59,916 groups back in 125 s. All 60,000 then gave their write. A page of 500 takes about a second, and pages follow each other. Each begins with a search of every node's replicas and shards, which will set the pace in a large cluster. Groups that are named need no search.

## Not built

The root and the shards can't be recovered. A shard that lacked its last entries would let a second group be born under a living one's name.
