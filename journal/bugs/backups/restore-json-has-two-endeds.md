# `restore --json` used `ended` for a time and for a list

**Found by** an independent tester (a model).

**How it showed.** After a restore, `ended` was the time at which the backup had ended. After a refusal for groups whose life span was over, it was the list of those. One type could not decode both.

**Cause.** The refusal's key was chosen without a look at the report's.

**Fix.** The list is `ended_groups`. No release had it, and the time keeps its name.

**Test.** `TestARestoreDropsNoEndedGroupUnasked`.

**Cost.** None.
