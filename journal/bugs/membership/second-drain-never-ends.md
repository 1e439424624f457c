# A second drain never ended

**Found by** an independent tester (a model), trying to break [the fix for drains](drain-overlooks-unborn-groups.md), which had caused it.

**How it showed.** A regional was cut off while a drain was undone and begun again. With every node back, the second drain waited for ever.

**Cause.** A regional answers for the drain that it has searched for, by its revision. This one saw the node draining before and after, so it never searched again.

**Fix.** A new revision is a change too.

**Test.** The story "a regional misses that a drain was undone, and the node is drained again".
