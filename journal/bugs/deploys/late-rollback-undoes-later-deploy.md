# A rollback that had been given up undid a later deploy

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** `rollback shop 1` timed out at a paused regional. The operator rolled back elsewhere and deployed a fix. When the regional woke, version 1's code ran again.

**Cause.** [A deploy names the version that it is to become](late-deploy-undoes-rollback.md), and a rollback didn't. For "the one before" the node worked that out, but only when it read the request.

**Fix.** The command reads the versions first, and names the next, through the code that does so for a deploy.

**Test.** `TestARollbackThatWasGivenUpUndoesNoLaterDeploy`, on real nodes, which failed without the fix.

**Cost.** One more request.
