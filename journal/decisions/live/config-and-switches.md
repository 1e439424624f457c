# Config and switches

**Problem.** An event could be switched on only by a deploy, which fails a running backup. Nothing closed the game, or banned a player.

## Where the config lives

| | verdict |
| --- | --- |
| In a bounded group, which calls read | Not built. A method can't read another group, and 1,200 copies would each renew once a second |
| Copied into each group | Not built. A change would wake 20 million groups |
| A setting for each name | Not built. Several names couldn't change at once, and a removed name would leave an entry for ever |
| One setting of the catalog | Chosen. Every node already copies those, and the root seals them, so an edge can't make one up. A read is a lookup in a map |

In the simulator's far city of 1,240 nodes, with 24 edges just killed, a config of the full 64 KiB was at all the others when the command returned, after 350 ms (`TestConfigReachesACityWithEdgesOut`, with `-sim.large`).
Those links have no cap, and the node that made the change sent 80 MB: it asks each node whether it has heard, and each then pulls from it. At 1 Gbit/s that adds 0.6 s. This is why the limit is no higher.

## What a read promises

It could be made to run only on a config as new as the group has seen, as code does by the header's version. That needs a field in every header, and makes a strict read that meets a change into a write.
Or an owner could wait for its entry's version of the catalog. But that rises with each restart of any node, so with 2% of edges out calls would often wait for nothing.
So it promises the same at every level: the running node's copy.

A dated value goes by the call's `Now`, but doesn't count as observing the time. If it did, each strict read of a name would write its header from the day an event was scheduled, and fail while the time is in doubt.
Nodes differ for a moment about the config anyway.

It does end a run's blindness. A portable write may run at a site and at the owner under one stamp, and must do the same at both.
A watched read that has read the config runs once a second, like one that asks for the time. So a change needs no pass over watched groups, and dates need no timer.

At first every script imported `config`, and so [needed version 8](../../bugs/deploys/scripts-wait-for-the-upgrade.md). A Go module imports it only if it calls it.

## Lockouts

The entry refuses, before the call costs the node anything. With nobody kept out that is one atomic load.
The code is `forbidden`: clients already fail such a call at once, and keep a write whose outcome is unknown in line until it can be settled. `no_quorum` would send them from entry to entry, and `unauthenticated` to the login service.

Bans are in 64 settings of 16 KiB, by a hash of the player. In one setting, each new ban would send up to a megabyte to each of 1,240 nodes. A group of bans would have no limit, but a call would need its word.

## How it meets the rest

| | |
| --- | --- |
| moves, takeovers | Nothing is in the group. The new owner reads its own copy |
| deploys | Neither touches the other. A value that the code can't decode is a crash, which `status` names |
| backups | They have the config and the bans. A change doesn't fail one |
| restores | A new cluster gets them, or its prices would be the code's and its cheats back. One in use keeps its own, as with the login service. A closure is never restored |
| feeds | A change is no group's write, so no feed has it |
| mixed versions | Changes are refused until the upgrade is finished: an earlier node would let a banned player in |
| a crash | A node's copy is stored lazily, so it may start with the one before, until its first frame from a peer |

The seeds that have no other ending play `PlayConfig`, and so does a story.
