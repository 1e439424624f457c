# Two clean removals beside one outage make lists and backups partial

**Found by** an independent tester (a model), working on backups. It is open.

**How it shows.** Names have been minted, one of their five nodes is out, and two others are drained and removed. `list` fails and each backup is partial until the first is back. Nothing is missing.

**Cause,** by reading. The roll call wants answers from most of the first seats, and counts a drained disk as silent. The set [can't be given up](clean-remove-beside-outage-leaves-under-strength.md) meanwhile.

**Open.** No fix was tried. A drained disk could count as having answered, if its drain shows that nothing was born there unlisted.

**Test.** `TestAListIsWholeAfterTwoCleanRemovalsBesideAnOutage`, expected to fail.
