# A bulk import with a hold made a causal group of a strict function

**Found by** an independent tester (a model), trying to break [the fix for single imports](import-makes-causal-group-of-strict-function.md).

**How it showed.** `POST /v1/bulk/import?hold_ms=1000` created the group at the archive's level, which its function had left. One coin was spent twice.

**Cause.** The hold creates the group, and came before the check of its level.

**Fix.** The check comes first.

**Test.** "a level stays true", in `TestAdminCommandsDoWhatTheySay`.

**Cost.** An archive of code that the node doesn't know has it read the root twice.
