# Two old volumes and one that was only unmounted lost a write

**Found by** an independent tester (a model), working on lost and old disks.

**How it showed.** Three of the root's five voters confirmed a ban. Two of them went back to snapshots, and knew it by their watermarks. The third started once without its volume. The root went on, and the ban was gone. A story then showed the same of a group of three, with one old volume.

**Cause.** Old, empty and retired disks were each counted alone. The two old ones were a minority, so they took each other's word, and that of the empty disk. The gate counted only retired disks, and the root's survey took an empty one for retired.

**Fix.** `Guard.Forgetful` counts all three kinds. A disk that knows it went back takes no word from an old or empty one if those are most of a group, and keeps that mark until its survey is over. The root's survey waits likewise. The gate doesn't count on such a disk until the one to be retired has vouched for it.

**Not chosen.** To wait while any voter says that it went back. One old disk and one lost would then stop the root for good.

**What is left.** After a boot an old disk [can't know](most-volumes-go-back-unseen.md).

**Test.** The four stories whose names end in "isn't mounted" or "loses its volume". Two stories of two old disks among three now end with the operator's `remove --dead --lose-groups`, since the gate holds the one that was exposed.

**Cost.** Where the third disk is really gone, the operator must say so: by `--lose-groups`, or for the root by `accept-loss`.
