# A patch took keys from across a migration that a restore had undone

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Version 2 had a migration, and a restore made version 1's code version 3. A dump of version 2 was patched into a group of version 3, whose gems then read 0.

**Cause.** The check looked for a hook only among the numbers between the two versions.

**Fix.** It also compares the last migration that each version's keys have had, following rollbacks.

**Test.** "A patch takes no keys of an undone migration" in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** None.
