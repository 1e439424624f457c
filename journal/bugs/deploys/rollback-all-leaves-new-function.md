# `rollback --all` left a bad release's new function live, and didn't say so

**Found by** an independent tester (a model), working as a studio's developer.

**How it showed.** The command listed the other functions. The new one went on granting a million gold. `rollout withdraw` was as silent.

**Cause.** A function with no earlier code has nothing to go back to, and was passed over.

**Fix.** The answer names such functions in `left`, and both commands say that they still run, and how to stop them.

**What was not done.** The commands still exit 0, since a script that ran a rollback again would go back twice. Nor is the function closed by a version with no access: a restore takes the manifest from the module, and would open it again, and its fix could not be staged.

**Cost.** None.

**Test.** `TestABadReleaseIsShownForWhatItIs`.
