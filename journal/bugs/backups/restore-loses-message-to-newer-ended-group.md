# A restore lost a message whose receiver had come and gone

**Found by** an independent tester (a model), working on backups.

**How it showed.** A parcel was born after the backup, passed a gem on, and ended. After `restore --overwrite` the sender dropped its message as run, and the gem was nowhere.

**Cause.** No restore turns back a deleted group's counts, so they answered for a run whose effects had been undone.

**Fix.** Once all groups are held, the restore looks at each group that a saved message waits for. If it is deleted, and its counts go past the saved sender's, those messages are restored as "may have run". The sender's next numbers are above those counts, so a `SendOr` that is retried comes back.

Erasing the deleted group's counts would hide links that a later restore needs.

**Test.** `TestARestoreKeepsAMessageWhoseReceiverHasTakenItAndGone`.

**Cost.** One to three requests for each such receiver. The operator must judge the kept messages.
