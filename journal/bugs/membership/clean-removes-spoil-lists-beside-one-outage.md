# Two clean removals beside one outage make lists and backups partial

**Found by** an independent tester (a model), working on backups. It is open.

**How it shows.** Names have been minted, one of their five nodes is out, and two others are drained and removed. `list` fails and each backup is partial until the first is back. Nothing is missing. Where names have three seats, one removal is enough.

**Cause.** The roll call wants answers from most of the first seats, and counts a drained disk as silent. The set [can't be given up](clean-remove-beside-outage-leaves-under-strength.md) meanwhile.

**Tried.** Counting a disk that was drained empty as having answered. That passed the test, but then a list that lacked an acknowledged write called itself whole.
The silent node has missed the drains, so it may still begin a group, and drained nodes follow it until they are switched off. The story "an edge that has missed two drains bears a name on the drained nodes, just before their removal" now guards against that.

**What a fix needs.** Two new rules in the core. A drained node must take no seat of a minted group that the directory lacks. Refusing all would stop births that need it, so it would have to enter the group before it votes.
And its drain must record whether the other first seats had vouched for its disk, since an old copy is empty too. That wasn't built: a mistake would spoil a backup unseen, and today's says that it is partial.

**Test.** `TestAListIsWholeAfterTwoCleanRemovalsBesideAnOutage`, expected to fail.
