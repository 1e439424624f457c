# One wrong checksum at an owner reached every replica

**Found by** the project's own analysis of [checksums](../../decisions/old-disks/checksums.md).

**How it showed.** In the simulator, a value was changed beneath a running owner, and then overwritten. After the next restarts all replicas failed their checks alike, and the group was out of service for good.

**Cause.** Followers took the header's checksum on trust, to spare a read for each key.

**Fix.** A follower works the sum out, and refuses an update that doesn't add up. The write then can't commit, and the owner checks itself. If it is at fault it gives up its disk. If not, it sends that follower a snapshot.

**Test.** The stories in `rot_test.go`.

| considered | against it |
| --- | --- |
| Mend the sum when all replicas have the same fault | A key that is missing on all of them looks the same, and would be lost silently |
| Have the owner send the hashes of the old values | It spares the reads, but the old value in the owner's memory is the likeliest thing to be wrong |

**Cost.** Each follower reads every key that a write changes, except a new request record. A call of the game takes 5.8 reads in all, where it took 2.6. For a group that isn't in a follower's cache that is one more read of the device.
