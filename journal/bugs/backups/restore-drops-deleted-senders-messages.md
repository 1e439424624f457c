# A restore took back a deleted group's gift

**Found by** an independent tester (a model), working on backups.

**How it showed.** A gift was on its way at the backup. It arrived, and its sender was deleted. `restore --overwrite` turned the receiver back, and exited 0.

**Cause.** A deleted group stays deleted, and its archive was dropped with the messages in it. Only groups with a life span stopped a restore.

**Fix.** The plan lists the backup's groups that have been deleted since, and compares each with its remains. If a message waited then or left later, and any to that receiver has run, the restore refuses and names both ends. `--skip-ended` accepts the loss. A group that is deleted after the plan is named as failed.

Later messages count because an escrow that pays out and is deleted loses its stakes in the same way. Having another group deliver them would give the receiver the wrong caller.

**Test.** `TestARestoreUndoesNoDeletedSendersMessageUnasked`, and `TestADeletedGroupOwesWhatItSentToReceiversThatItHasForgotten`.

**Cost.** One more list for each function, and another pass over the file if it finds any. More restores needed `--skip-ended`, until such a sender [could be revived](ended-groups-block-restore-in-place.md).
