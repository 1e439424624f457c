# `patch` took a dump from before a migration, in a cluster that numbered its versions otherwise

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The keys kept their old form, and counted as migrated for good.

**Cause.** A dump left out an empty list of migrations, and `patch` then took the steps from its own cluster's version of that number.

**Fix.** A dump of a state that has been written always has the list.

**Test.** `TestStateFromOtherVersionsKeepsItsLifeAndItsForm`.

**Cost.** A file with no list, such as an earlier release's dump, is still judged by its number.
