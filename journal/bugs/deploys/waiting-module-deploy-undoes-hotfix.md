# A waiting deploy of a module replaced a later hotfix

**Found by** an independent tester (a model), working on the operator's tools. No release had it.

**How it showed.** A module had two functions. The first waited for its bound, and a hotfix of the second was deployed meanwhile. The command then shipped its own second function on top.

**Cause.** [The earlier fix](waiting-deploy-undoes-later-deploy.md) guarded only the function that had waited.

**Fix.** The command notes every function's version when it begins. Once one has waited, it stops at any that has changed.

**Test.** `TestAModuleThatHasWaitedUndoesNoLaterDeployOfItsNextFunction`.

**Cost.** One more request.
