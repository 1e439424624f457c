# `upgrade finish` exited 0 at an old node that was cut off

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** It said "The cluster works at version 5", while the regionals were upgraded and waiting.

**Cause.** It took the next version only from the nodes that answered, here its entry alone, and found nothing to do.

**Fix.** "Nothing to do" is a success only if most active regionals have answered.

**Test.** `TestAnUpgradeIsFinishedOnlyByWhatTheNodesSay`.

**Cost.** A repeat of the command fails while most regionals are out.
