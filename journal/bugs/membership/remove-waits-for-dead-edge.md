# A third removal waits for a node that is out

**Found by** an independent tester (a model), working on the operator's tools. It is open.

**How it shows.** Names have been minted, one of their five nodes is out, and two others have been drained and removed. The drain of a third doesn't end, though it holds no replica. `status` names the wait. Nothing is lost.

**Cause.** A drain waits while most of a set of first seats are retired or draining, until the root has dropped the set. That needs an answer from each seat that survives, and one is silent.

**Why the wait stays.** The silent node has missed the drains, so it may still begin a group, and drained nodes follow it. Removing them could then take most of that group's disks.
A fix needs the rules that [lists need after two removals](clean-removes-spoil-lists-beside-one-outage.md), and wasn't tried.

**What ends it.** Bring the node back, or give it up with `remove --dead`.

**Test.** `TestAThirdDrainEndsBesideAnOutage`, expected to fail.
