# Restored groups ended by their life span while their function was still closed

**Found by** an independent tester (a model), working on backups.

**How it showed.** A restore was interrupted after it had ended some holds, and run again after more than a life span. Those groups had been deleted, and it exited 0.

**Cause.** A span counted from its own group's release, and an end didn't ask whether the function was closed.

**Fix.** No group ends while its function is closed. The root has the time of each reopening, from version 9, and no span counts from before that. Dating each group at a wake would have had millions wake every second until then.

**Cost.** An abandoned restore begins the spans afresh too.

**Test.** The story "a restore ends a group's hold, and stays closed for longer than its life span", with two mutants.
