# In a new cluster, a forgotten receiver gave back a message that may have run

**Found by** an independent tester (a model), working on the operator's tools, as a lead. Its own message had not run.

**How it showed.** A `SendOr` waited for a minted group whose entry the horizon had dropped. After a restore into a new cluster it came back to its sender. One that had run, and whose answer was lost, would have counted twice.

**Cause.** The backup saved that receiver as deleted with no counts, which says that it took nothing.

**Fix.** Such remains carry a mark, which a restore keeps. A message to them is kept as "may have run", as in the old cluster.

**Test.** The simulator's story "a backup saves a group that has left nothing behind".

**Cost.** None. Earlier backups lack the mark.
