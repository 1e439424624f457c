# After one delete a restore could not succeed, and its advice destroyed newer writes

**Found by** an independent tester (a model), following the advice of `status`.

**How it showed.** A group was deleted after a backup. `restore --overwrite` named it as failed and said that it would try again, and `status` said so for a day.
The second run failed in the same way, and turned every other group back again: a player lost the 100 gems that he had got in between.

**Cause.** The restore [knew that the failure would last](deleted-group-makes-backups-partial.md), but only backups asked. The command and `status` had one advice for all failures, which didn't mention its price.

**Fix.** A delete is for good, and may be a player's wish to be erased, so such a group is named and counts as no failure. The restore tells it from one that can't be created by asking the directory for its remains.
For real failures the advice follows from whether another run could mend any. Wherever one is advised, the text says whether it undoes the writes since.

**The first fix missed a group that had a timer or a waiting message.** The restore creates and holds such a group before it imports it, and a deleted one refuses that with a conflict, not as absent. A second tester found it. Either refusal now leads to the question.

**What was considered.** A run that restores only the failed groups would need no such warning. But once the others have sent messages again, those groups no longer agree with them.

**Tests.** `TestAFailureThatNoRestoreCanMendLeavesBackupsWhole`, `TestADeletedGroupThatWasBusyFailsNoRestore` and `TestABackupIsPartialUntilARestoresFailuresAreMended` in `e2e`.

**Cost.** Two more requests for each deleted group.
