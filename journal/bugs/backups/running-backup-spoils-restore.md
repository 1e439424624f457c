# A running backup cut a restore's holds short

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** A backup of busy groups was under way when `restore --overwrite` began. Both exited 0, and the cluster had 177, 155 or 147 of its 150 coins.

**Cause.** A group had one hold, and the last request won. The backup's holds of a few seconds replaced the restore's, so messages ran between groups that were turned back and others that were not yet.

**Fix.** A restore's hold is marked. Another request may end it or lengthen it, but not shorten it. The backup is [partial](backup-during-restore-loses-items.md).

**Test.** The story "a backup's short hold comes amid a restore's".

**Cost.** A byte in each of a restore's holds.
