# Volumes that go back together can lose a write

**Found by** a review (by a model) of what the manual doesn't promise. It is fixed where the machines haven't booted. The rest has no fix.

**How it shows.** Every node's volume gets a snapshot. A strict write is acknowledged. All the nodes then start from those snapshots, vouch for each other, and answer a read without the write.

## Without a boot: fixed

**Cause.** Each node saw that its disk was behind its watermark, but only gave up its excuses.

**Fix.** Such a node writes the file `WENT-BACK`, and says so when it vouches. It refuses the word of peers that say the same, once they and it are most of one of its groups. The file goes when all its fellow voters have vouched, or when an operator accepts the loss.

**Not chosen.** Setting such a disk aside. A cluster that is restored from its folders on purpose would destroy itself, and one old disk would cost a whole repair though nobody had relied on it.

**Tests.** The story "every folder goes back beneath its watermark, and the latest are then put in place", and `TestFoldersThatAllGoBackServeOnlyOnceTheLossIsAccepted`.

**Cost.** A restore on purpose takes one more step. So does putting another cluster's folders where nodes of the same names have run since the boot.

## With a boot: no fix

| | run 1 | run 2 |
| --- | --- | --- |
| at first | The volumes get snapshots | The power fails |
| then | A write is acknowledged | Nothing happens |
| then | All boot from the snapshots | All boot |

Each node has the same disk, the same date, no memory, and the same peers in both. In run 2 nothing is lost, so the group must be served. Whatever serves it loses the write in run 1. For copied folders, run 2 moves them to new machines.

The same pair covers fewer volumes. Let the write be on those alone, and their frames to all other nodes be lost or late. A node that did hear them, and crashed before its next sync, is left just as one that didn't. Syncing sooner would only shorten that time. If some of the machines haven't booted, but those are a minority, run 2 puts only them back, which a group must outlast.

**An operator's confirmation after every machine has booted** tells the runs apart only by stopping both. Every power cut would then last until somebody answers, where today the cluster is back in seconds. Nor would it be enough: to cover fewer volumes, it would have to be asked for whenever most of any one group's voters have booted. And it saves no write, since no disk holds that any more. It only tells an operator who has just restored the volumes that they are old.

**Test.** `TestVolumesThatAllGoBackLoseNoWrite` is run 1, and is expected to fail.
