# Volumes that go back together can lose a write

**Found by** a review (by a model) of what the manual doesn't promise. It is open. The nodes cannot tell by themselves, but an operator could confirm the disks after every machine has booted. That has not been tried.

**How it shows.** Every node's volume gets a snapshot. A strict write is acknowledged. All the machines then boot from those snapshots, vouch for each other, and answer a read without the write.

## The proof

| | run 1 | run 2 |
| --- | --- | --- |
| at first | The volumes get snapshots | The power fails |
| then | A write is acknowledged | Nothing happens |
| then | All boot from the snapshots | All boot |

Each node has the same disk, no memory, and the same peers in both. In run 2 nothing is lost, so the group must be served. Whatever serves it loses the write in run 1.

## What is left besides

If only most of a group's volumes go back, they [wait for its other voters](old-volumes-outvote-absent-voter.md), and any node in reach that has stored a later count exposes them.
A node stores those about once a second, so one that crashed just after the write may know nothing. [That is a little more than the proof demands](../../decisions/old-disks/two-old-disks.md), and has no test of its own.

**Test.** `TestVolumesThatAllGoBackLoseNoWrite` is run 1, and is expected to fail.
