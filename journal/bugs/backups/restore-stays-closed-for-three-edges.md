# A restore closed the game, and neither it nor `--abandon` could go on without three edges

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Three of the five nodes that some names were minted for were off. `restore --overwrite` closed every function and failed, and `--abandon` failed alike.

**Cause.** Both needed a whole list of groups, and the first was made after the closing. A silent shard of the directory did the same.

**Fix.** A restore goes on with a list that may only lack newborn groups, reopens, names the function, and exits 1: an unseen group may keep what its peer gets back. If a shard is silent it backs out. `--abandon` then ends the holds that it can find, reopens, and names the functions whose groups may still be held.

**Tests.** `TestARestoreGoesOnBesideEdgesThatMayHideANewbornGroup` and `TestASilentShardOfTheDirectoryLeavesNoFunctionClosed`.
