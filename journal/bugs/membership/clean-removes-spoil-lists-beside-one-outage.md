# Two clean removals beside one outage made lists and backups partial

**Found by** an independent tester (a model), working on backups.

**How it showed.** Names have been minted, one of their five nodes is out, and two others are drained and removed. `list` fails and each backup is partial until the first is back. Nothing is missing. Where names have three seats, one removal is enough.

**Cause.** The roll call wants answers from most of the first seats, and counts a drained disk as silent. The set [can't be given up](clean-remove-beside-outage-leaves-under-strength.md) meanwhile.

**Tried first.** Counting a disk that was drained empty as having answered. That passed the test, but then a list that lacked an acknowledged write called itself whole.
The silent node has missed the drains, so it may still begin a group, and drained nodes followed it until they were switched off. The story "an edge that has missed two drains bears a name on the drained nodes, just before their removal" now guards against that.

**Fix.** [Two rules](../../../docs/internals/minted-names.md#lists-and-changes-of-level) make that count safe. A draining node votes in no minted group that the directory lacks: it asks for the entry first. And its drain records whether the other first voters had vouched for its disk, since an old copy is empty too. Only such a disk counts, once it is removed.
So a node that has booted during the outage still counts as silent. It must: it may have forgotten a group that only the absent node holds.

**Tests.** The stories of `moves_closed_test.go`, with a mutant for each rule. An old copy that hasn't heard of its own drain is held to the first rule too. That rests on reasoning: in our story such a disk learns of the drain before it can vote.

**Cost.** A first call that needs a draining node's vote waits for the directory. Two fields of cluster version 7.
