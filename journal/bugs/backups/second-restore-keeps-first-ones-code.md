# A second restore left the first one's code running

**Found by** an independent tester (a model), trying to break the fixes to restores.

**How it showed.** A restore of the wrong file was stopped by a restore of the right one, two seconds later. That exited 0, but its state ran under the first one's older code, which showed 1 coin of 7.

**Cause.** A restore worked out its deploys before its first barrier, and the earlier restore could deploy until then. The look for linked groups had made that gap seconds long.

**Fix.** It works them out again after the barrier.

**Test.** `TestARestoreTurnsBackCodeThatCameWhileItPlanned` in `e2e`.

**Cost.** One request.
