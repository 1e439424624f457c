# A deploy that had waited out a bound replaced a later hotfix

**Found by** an independent tester (a model), working on recent fixes. No release had it: it came with that wait.

**How it showed.** With an edge dead, a deploy or a rollback that lowered a bound waited. A hotfix was deployed meanwhile. Both commands succeeded, and the earlier one's code ended up live.

**Cause.** After a conflict a command tries the next version number. That suits two deploys at the same moment, but it did so after a long wait too.

**Fix.** Once a command has waited, a conflict ends it.

**Test.** `TestADeployThatHasWaitedUndoesNoLaterOne`.

**Cost.** None.
