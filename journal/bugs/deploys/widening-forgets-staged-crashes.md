# Widening a stage made `status` and `rollout` forget its crashes

**Found by** an independent tester (a model), working as a studio's developer.

**How it showed.** Staged code crashed in every run. Two seconds after `rollout set 25%`, `status` named nothing and the table was empty. A node's restart did the same, with no warning.

**Cause.** Each step of a rollout is a version, and only the current version's counts were shown.

**Fix.** `status` goes by the code: it names any that is in use and has crashed in the last five minutes, under whichever version. `rollout` sums all the steps since that code was staged, and nodes keep those counts for as long. It names the nodes that have started since, and so lack earlier runs.

**Cost.** A node keeps two small counts for each method and step. Its counts are still only in memory.

**Test.** `TestAReleaseIsStaged`.
