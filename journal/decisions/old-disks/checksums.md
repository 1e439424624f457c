# Checking a replica against its stamp

## The problem

One flipped bit in a stopped edge's `MANIFEST` made its store open without some of its tables. The log still had the latest headers, so each
replica kept its stamp and lost some of its keys. The node took its groups back, answered with items missing at the right version, ran a
used request ID again, and a move copied the gap to a majority. Testimony couldn't tell, because the count of syncs was intact.

The store now finds that damage itself. This entry is about the check above it, which doesn't depend on how a store fails.

## What is summed

| option | a write pays | why not |
| --- | --- | --- |
| A hash of the whole state | the group's size | up to 8 MiB a call |
| A chain of hashes over the changes | its changes | Can't be worked out from the keys, so it shows that two replicas took the same writes, and not that one still has them |
| A Merkle tree | several more keys | It would say which key is wrong, and we replace the whole replica anyway |
| **A sum of a hash of each key and value** | its changes, and the values that they replace | |

The owner keeps the sum as it drafts a write, and followers store the header as it comes, so they hash no key. A usual write (an old value and a
new one of 100 bytes, and a request's record) costs 77 ns and 8 bytes: `go test ./internal/node/state -bench ChecksumOfAWrite`. It needs no further
read, since a put has read the old value to count the group's size, and a request's record is new. Values have a sum of their own, for bounded copies.
Each sum has 32 bits, as the store's checksums do; with 64 a replica would have outgrown its 512 bytes.

A header can't vouch for itself. A record that is missing lets a birth seat come into being and vote again, and one that is stale together with its keys
adds up perfectly. So the census has a sum of all seat records and tombstones, which a start reads once. The story of a replica that goes back whole
loses a write without it.

## When it is checked

Checking at every load was the first idea. But a regional loads a cold replica for most of the updates that it gets, and would have read each group
whole. An open store checks its own blocks, so what it can lose unnoticed, it loses between runs. A run therefore checks each replica once, and keeps a bit for it.

| when | how |
| --- | --- |
| First use in a run | Up to 128 KiB at once. A larger replica is read a slice each turn, and neither votes nor leads meanwhile |
| Unused | 16 replicas a tick after a start, or a damaged one could be found only after a second disk was lost |
| A snapshot | The receiver sums the pieces. If they don't add up it installs nothing, and the sender checks itself |
| An export | A slice with each part. The last part leaves only if all adds up |
| A stored copy | At the start. One that fails is dropped and fetched again |

## What follows a failure

Replacing only the replica would be cheap, but a disk that has lost one thing may have lost a promise, a claim or testimony, which nothing sums.
So the node gives the disk up and rejoins empty, and the argument for lost disks applies unchanged.

That has a hazard of its own. Followers take the header on trust, so one wrong sum, from a bit flipped in the owner's memory or from a bug of ours, reaches
every replica. After the next restart each would fail its check and give up its disk, and one group's fault would destroy all the groups on those nodes.
Having followers work the sum out would cost each a read for every key changed.

Instead the node first asks the other voters to check theirs. The difference between a header's sum and its keys' doesn't change with later writes, so
replicas at different stamps can compare it. If another has the same difference, no disk is to blame: the group stays out of service, the log says so,
and `status` is not healthy. Otherwise the disk goes, one round trip after it would have.

## What is left

- A replica stored in disk format 2 has no sum, and takes that of the keys that it holds at its first load. Damage from before the upgrade is not found.
- A key that changes in a running node's memory is served until the replica is next copied or the node restarts. One that changes on its disk [is found](../../bugs/functions/changed-block-of-loaded-module.md) by the store's block checksums.
- Testimony, claims, the wake index and a site's pending writes have only the store's checks.
- A group with the same fault everywhere can't be mended or deleted in place.
