# A third removal waits for a node that is out

**Found by** an independent tester (a model), working on the operator's tools. It is open.

**How it shows.** Names have been minted, one of their five nodes is out, and two others have been drained and removed. The drain of a third doesn't end, though it holds no replica. `status` names the wait. Nothing is lost.

**Cause.** A drain waits while most of a set of first seats are retired or draining, until the root has dropped the set. That needs an answer from each seat that survives, and one is silent.

**Why the wait stays.** The silent node has missed the drains, so it may still begin a group, and drained nodes follow it. Removing them could then take most of that group's disks.

**Tried.** Ending the wait once most of the set are [closed](clean-removes-spoil-lists-beside-one-outage.md), so that no unlisted group can commit there. That passed the test. But the silent node came back, began the group and entered it in the directory, just before the removals, and the name never answered again.
The story "an edge that has missed all drains that could end comes back, and bears a name just before the removals" guards against that.

**To try.** The name can now be [born elsewhere](clean-removes-block-unused-name.md). The directory would also have to refuse the silent node's entry, and every shard be searched again once it knows of the closed disks, before the drain ends.

**What ends it.** Bring the node back, or give it up with `remove --dead`.

**Test.** `TestAThirdDrainEndsBesideAnOutage`, expected to fail.
