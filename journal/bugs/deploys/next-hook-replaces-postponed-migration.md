# The next deploy's hook replaced a postponed migration

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With a site out, a group answered a call under version 2, whose hook was postponed. Version 3 dropped that step and had a hook for something else. Only that one ran, and the group's three notes stayed where no code looked for them.

**Cause.** A state owed one migration at most: the latest.

**Fix.** It [owes every hook since the one that was postponed](../../decisions/deploys/which-migration-is-owed.md), in order. An archive [says which that was](../backups/restore-runs-long-withdrawn-hook.md).

**What we got wrong.** We had judged this harmless, since the later hook is told the group's true `from`. But its developer had seen every group answer under the first.

**Test.** The simulator's story "a postponed migration is followed by another", which failed without the fix, and `TestNoCodeMeetsAnotherFormInAnyHistoryOfFiveDeploys`.

**Cost.** A harmful hook that is replaced, and not rolled back, now reaches the groups for which it was postponed, as it did those with no site out.
