# Of two sites' first writes to a new group, those under the later code were dropped

**Fixed. Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it showed.** A group has never been written. One site takes a write in a cut, a version is deployed, and another site takes one in a cut of its own. If the first was back first, the second's writes were dropped.

**Cause.** The first merge gave the group the earlier version, and a group took only the sheets of a range of versions that ended at its own.

**Fix.** A sheet and a group each name their *layout*, and no range. A merge of later code's sheet changes the group's code, as a write would. See [the decision](../../decisions/bounded-and-causal/what-a-sheet-rests-on.md).

**Test.** The three stories "a group's first writes are on two codes' sheets", and the model's scenes `new-group` and `new-long-sheet`.
