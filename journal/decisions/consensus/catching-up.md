# Replicas catch up from one history a node

## The problem

Counted by cause, three fifths of the bytes that `commute` copied went to replicas that had the group already. Only an owner kept steps, and only for the links that it knew.
Followers kept 6 s of them, if the group was over 128 KiB. So a takeover, a handoff, or a site's outage of over 12 s cost each site and lagging seat a snapshot, most of it request records.

## Options

| option | against it |
| --- | --- |
| Let every seat keep its own tail for 35 s. A prototype took snapshots for lagging sites from 430 a minute to 2 | A follower's step points into its frame, and keeps all of that alive, uncounted. Each tail is a growing slice with pointers, and each replica needs ticks to age it |
| Keep only the keys, and send their present values | A read for each key at both ends, and no state in between at which a slice could end |
| Compare hashes of ranges | Both sides read the whole group |
| **One ring of encoded steps for the node** | Busy groups push out the steps of quiet ones |

Each entry of the ring names the group's entry before it, and a replica holds only the position of its last. Nothing ages, and a full ring allocates nothing: adding to it is 0.2% of the nodes' CPU.
It has a quarter of the memory for groups, up to 64 MiB, and yields to the tails. An owner's tail stays as it was, so a flood of writes elsewhere still can't cost a following replica a snapshot.
Groups under 1 KiB are left out, since their snapshots are hardly larger than a step.

## Slices

A step can be applied only with the header that it leads to, which has the checksum. I first meant to send slices with no header and apply them with the last, but that is one long turn at the follower.
So the ring keeps a header once in 32 writes, and a slice is an ordinary update to such a *checkpoint*. Three things were not obvious:

- A header whose write changed no key is no checkpoint. That write can be lost in a takeover while the steps go on from its base.
- A seat is stopped only at a state of the present config, since its witnesses go by the config that it holds.
- Slices of a fixed size never catch a busy group across a long round trip. Each is larger by what was written since the last.

A [patch](patches.md) takes its values from the ring too, where it read them from the disk, and ends at a checkpoint. Any group in the ring can now be patched.

A verdict also used to end a snapshot at once, so a node that blinked was sent it again from the start. A transfer now waits 3 s for its node.

## What it gained

`commute` on `far-9-dense-2ms`, with 13,000 players at 2,000 calls/s for 2 minutes, seed 461. One run each, with 0.5% stolen.

| MB, and copies | before | after |
| --- | --- | --- |
| lagging sites | 21.5 in 850 | 1.2 in 17 |
| lagging seats and former owners | 13.2 in 2,811 | 1.8 in 859 |
| patches | 0.05 in 4 | 0.4 in 268 |
| steps from the ring | | 7.0 in 3,911 |
| new seats and sites | 22.9 | 22.6 |
| all | 57.7 | 33.0 |

The steps are the very writes that those replicas would have been sent had they been up. The largest edge's peak went from 419 to 530 MiB, of 2,048.

Steps were at first sent if they took up to twice a snapshot's bytes. A site that had missed forty writes of one key was then sent 43 KB for a group of under 30. Now the smaller goes.

With request records that live 68 s as well, seed 463 copied 38 MB in 3.5 minutes, against 131 MB at 303564ee: 13 to new seats, 13 as steps, 9 to new sites, and 2 as snapshots to replicas that lagged.
All traffic between nodes fell only from 739 to 715 MB, since nearly all of it is ordinary calls.

## What is left

- Most bytes for new seats are those of a few busy causal groups. One changed two seats four times in 100 s. That is for the planner's prices.
- An owner that has just joined by a snapshot has no earlier steps, so a site that was out during the move still gets a snapshot. So does whoever lags behind an owner that has restarted.
- A new seat could begin from its node's site, and a new site from its node's seat. That spares the network, but not the scan and the writes, and wasn't built.

## The ordinary call

A profile of those nodes showed nothing large in replication itself, so nothing was changed there.

| part | % of the nodes' CPU | |
| --- | --- | --- |
| followers and copies apply changes; followers check the sum | 1.9; 1.8 | nearly all in the store |
| coding updates | 1.7 | a header coded once for all seats would save about 0.2, by estimate |
| finding the replica | 1.3 | cache misses |
| counting quorums | 0.8 | skipping counts that can change nothing would save about 0.2, by estimate |
| ticks; storing testimony | 0.6; 0.7 | |
