# Groups that ended early, late or never

Five faults showed on real nodes, where [life spans](life-spans.md) meet other features. Each has a story in the simulator's `lifespan_test.go`.

## An end by an old catalog
Three edges were cut off from the regionals. A deploy then took their function's life span away, 11 s before the end. The edges deleted all ten of their groups: they had a quorum, and their catalog still had the span.

| option | against it |
| --- | --- |
| Ask the group's shard, whose frames show the catalog's version | A shard can be behind too |
| Share one read of the root for some seconds | A deploy in those seconds comes too late, though the group lived when it returned |
| **Read the root once a group is due, and then look again** | A read for each end: up to 1,500 a second at the full game's peak, by arithmetic. A node has one in flight at most, and one with no news isn't signed |

A group couldn't free its seats without the regionals anyway.

## A life that began before the first write
The life began with any commit, the platform's own too: a move, a hold, a migration, or a site's stream. A group that had been created and moved ended a second after its first write, with a span of six.
And a function's first life span deleted groups that were only read, if it had a migration. Now only a run's effects, a patch or an import begin it.

That alone would keep for good a minted group whose only calls are reads or refusals. Its life counts from two hours after its minting, which its name holds. The name may be refused from then on in any case.

## The feed dropped the wake
A write set the wake for the end, and the feeder then worked the wake out afresh, for five minutes later. Ten of ten groups that were written once outlived a span of 2 s. A second write hid it, so only 2 of 524 showed it under faults.
The end is now planned after the feeder.

## A tick that sends a message
A group looked at its end only at a wake. With a period of a second or less, every wake was a tick, whose message then put the end off: an abandoned match that reports its score would live for good.
It now also looks when its letters have gone. One that always had a message in flight [still didn't end](../../bugs/deploys/ticking-sender-never-ends.md).

## Another cluster's name stopped a shard
A shard forgets names in order, and waited at the first that the horizon didn't cover. A name from another cluster, as after a restore, holds that one's version of the catalog, which this one may never reach.
With eras of 6 s and 600 such names, 21 of 40 later groups kept their entries. The shard now checks the signature first.
