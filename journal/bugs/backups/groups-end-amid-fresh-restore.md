# Groups ended amid a restore into a new cluster

**Found by** an independent tester (a model), working on backups.

**How it showed.** A restore was interrupted for longer than a life span. The groups that it had imported had ended, so the second run refused.

**Cause.** A new group was held only if it had timers or messages.

**Fix.** Every group of a function that has had a life span is held, which puts off its end. The restore's release begins its life again.

**Test.** `TestNoGroupEndsAmidARestoreIntoANewCluster`, and the story "a restore takes longer than a group's life span".

**Cost.** Two more writes for each such group. A hold lasts a day, so the restore must be finished within that.
