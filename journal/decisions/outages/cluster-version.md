# A cluster version, for upgrades with no stop

## The problem

Nodes dropped every frame of another wire version, and raised their disk's format at start. So a release that changed either needed all nodes stopped within 40 s, with none out. With 2% of edges always out, a city could never upgrade.
Seven formats had their own numbers, and none was agreed between nodes. The handshake still said `tagalong/3` at wire version 4, so mixed nodes connected and logged a warning for each frame.

## The design

One number covers messages and disks. The root holds it, and each member's entry has the range that its release supports, so the root itself refuses to leave a node behind unless the operator names it.

The hard case is a node with the new release that has yet to hear that the upgrade is finished. If it stored what a peer wrote under the new version, and then went back to the old release, that release would open a disk with records that it overlooks.

| option | verdict |
| --- | --- |
| Take the version from any frame that names a higher one | Quickest. But one stolen edge could finish an upgrade for the whole cluster, and bar every node that is behind |
| Raise only the disk's format on a frame's word, and write by the root's | The node could still pass new records on, in a snapshot, in a frame that says it is old |
| Keep such frames until the catalog has caught up | Loses nothing, but needs a bounded queue for each peer, for an event that comes once a release |
| **Hear only the catalog's two messages from a peer that is ahead** | Chosen. The frame also names a later catalog, so the node asks at once. It loses one round trip's frames, once, and the protocols bear lost frames |

The version is taken on in the turn that stores the catalog's news, as the disk's format. A release that lacks it stores none of that news, and falls silent. Its peers need no rule for it: it is out.

A reader needs no version to decode: new fields come last, which the message's length now allows, and other changes take a new kind. So a message that was queued before the version rose needs no second encoding.

The handshake offers each version of the release. It doesn't follow the cluster's version, though that would keep barred nodes off the wire: a refusal there isn't authenticated, so the node couldn't trust it, and couldn't tell its operator why it is alone.

A new cluster begins at its founder's latest version. The founder's disk has that format from the start, and it has the root record it.

**The format is checked first.** A tester started the third release on an upgraded folder. It met a changed record before it looked at the format, took the store for one of an unreleased build, and advised moving it away. This release would have done the same to the next one's. It now reads the format before any other record (`TestADiskOfALaterVersionIsRefusedBeforeItsRecordsAreRead`).

## The messages

Kinds and ops have fixed numbers. Each message has a length, and one byte of its group's hash, so that a frame can be sorted by group before it is decoded. An answer names no group, and has the last byte of its call's number, which the entry chooses.
That adds two bytes to most messages, and three to those over 127.

**Wrong guess.** Kinds that speak for a disk were first numbered from 128, so that one comparison tells them. The simulator keeps sets of kinds in 64 bits, where those vanished without a sound, and its faults would have missed every message of the core. They are a list now.

A malformed message still ends its frame, though the rest could now be read: a later message may rely on an earlier one.

## Tests

The simulator's fault "upgrade" installs a stand-in for the next release on most machines, takes some back, and finishes without those that are behind. An invariant demands that no node takes a message of a version above its disk's format. Two stories catch the two mutants.
`TestAClusterIsUpgradedOneNodeAtATime` does the same with real processes, and a build that is linked to claim one more version.

## The proof, which is not met

The aim: upgrade the commit that added the version, a domain at a time under `flaky`, with no failed call and under 0.2 points fewer on time. `TestUpgradeProof` plays that on `far-15-dense-2ms`. One edge goes back and forth, and one is out throughout.

**The version landed in 47a1f99a, and that commit can't be upgraded.** The first restarted node and its peers take each other's pongs for malformed (two runs of two). Version 5's messages went on changing until their bytes were recorded in 4acac7ea, and that record changed once more in 8d4f6b3d.
The bytes should have been recorded with the version. No release lies between those commits. The runs below start from 000ae3dd, a later commit that has only version 5.

| cores | calls/s | game | on time, % | failed calls | check | stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 1,000 | 100 s | 98.61 | 0 | passed | 0.2 |
| 3 | 250 | 100 s | 91.87 | 0 | passed | 3.6 |
| 3, with both patches below | 1,000 | 120 s | 82.72 | 265, `overloaded` | passed | 0.0 |

Each row is one run, and none has a run without the upgrade beside it, so the fall is not known from these. An earlier measurement gave 1.3 points.
In the first two the upgrade outlasted the game, so its last steps had no load. In the first, one domain's restart and gate took 74 s, for a cause that is not known. Three cores are too few for these 18 nodes.

We later looked for a hang behind those 74 s, and found none. That run had no failed call, and passed its check. A gate also waits for functions to compile, and for the repair of the dead edge's groups, and what this one awaited wasn't recorded.
`TestEachDomainIsSoonAtFullStrengthAfterARestartBesideADeadEdge` restarts a simulated city of that size, with six groups. Each of 800 restarts, in 100 takes, took under 2 s.

The gate awaited every edge of the restarted domain, so the documented steps stopped for good at a domain with a dead box. `status --was-out` mends that.

Two changes are patches in `experiments/restarts/`, against 5683a311, since their gains have not been measured:

| patch | idea | limit |
| --- | --- | --- |
| `stop-in-turn.patch` | Edges of a domain that are told to stop together go one at a time, so that players [keep their standby](handing-over.md) | It needs a new message, and the old release does the stopping, so it can't help an upgrade from version 5. A stop may take 14 s |
| `shorter-coldness.patch` | A started node doesn't stay cold for half a second for a peer that is down, and tells its peers when it is ready | Peers of version 5 get a pong that they didn't ask for |
