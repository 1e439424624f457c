# An edge that had missed two removals ended directory shards

**Found by** an independent tester (a model), working on drains and removals.

**How it showed.** An edge came back after two regionals had been replaced, and took first calls before it had the news. Their shards were born on the removed nodes, and never answered.

**Cause.** A shard checked only births at the function's own level, and the root checked none. The same gap let a birth at another level, held up past the loss of a disk, stay a voter short.

**Fix.** Every birth is refused if it names a retired disk or a node that isn't active. The entry asks again with what it then knows, and gives up any seats that it had preferred. A roll call's entries are exempt: it takes a refusal for success, so a living group could be born again.

**Test.** The story "an edge that has missed a regional's drain bears a shard", and `TestABirthAtAnotherLevelNamesNoLostDisk`.

Shards that were ended before the fix [can't be mended](drain-overlooks-unborn-groups.md), and `status` names them.
