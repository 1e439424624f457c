# A crashed site with an absent buddy held up backups, deletes and migrations

**Found by** a review (by a model) of [the closing of streams](../deploys/deploy-loses-causal-adds.md).

**How it showed.** A site's process was killed and started again while one of its three buddies was out. Until that buddy was back, the site's groups kept their old code, couldn't be deleted or restored, and made each backup partial.

**Cause.** Only the run that had made a stream's writes could say that there were no more. A later run might have started from an old copy of the disk, so all its buddies had to answer too.

**Fix.** A site syncs each write before it answers, and the watermark in `/dev/shm` shows whether a start has all of the last run's syncs. The runs that it links in this way share a *lineage*, which each stream records. Any run of that lineage may end the stream by its word alone. A later run first waits for its hearing, 1 to 4 s, as it would before a vote.

**What remains has no fix,** but since a write [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md) only a far site has buddies. After a boot of the machine, nothing tells its disk from an old copy that lacks a saved write, which only the absent buddy holds. It is the same case as [a voter's](../membership/machine-crash-beside-outage-stops-births.md).

Take two runs in which the site and its buddy are cut off, and the buddy stays out. In one the site's machine only crashes. In the other the site saves a write with that buddy, and then boots from a copy of its disk from just before.
Every node in reach, the site too, sees the same in both. So a backup that calls itself whole in the first, or a delete or migration that goes ahead, loses a saved write in the second.
Waiting for more buddies would slow every early answer, and the same two runs would exist with that many out. `--trust-disk` rules the second run out.

**Test.** The simulator's stories "a site is killed twice while its buddy is out", "a site goes back to before a write that only its absent buddy holds" and "a site's machine goes back with its memory, to before such a write". `TestAFarSitesPowerCutBesideAnAbsentBuddyHoldsNothingUp` was expected to fail.

**What we got wrong.** The count of a disk's breaks looked like a name for its lineage. But a copy from before one break reaches the same count by the next.

**Cost.** Eight bytes for each open stream. If a machine is [put back with its memory](../disks/machine-put-back-with-its-memory.md), and only the absent buddy has heard from it since, a saved write may be lost. The copy must have been taken while the stream's own run was writing, since no later run adds to it. So that process went back too, and could already end the stream by its word. What is new is that killing it at once no longer prevents the loss.

**Ended.** Streams and buddies were [removed](../../decisions/bounded-and-causal/leftover-writes.md), and nothing waits for a site.
