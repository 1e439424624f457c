# After a restore, importing a later export swallowed a waiting message

**Found by** an independent tester (a model), working on backups.

**How it showed.** A message to a player kept failing. She was exported, the cluster was restored to an earlier backup, and she was imported. Her sender dropped the message as run, and 40 gems were gone.

**Cause.** An import trusted the receipts in a group's own archive. The restore had turned the sender's numbers back, and the export's receipt came from the undone attempts.

**Fix.** An import takes no receipt from the group's own archive. In one history those can't be higher than the group's, so they add nothing.

**The same mistake elsewhere.** A pair that moves to another cluster by two exports may disagree in the same way. An imported receipt now proves only the attempt that it names. For a lower one the receiver answers *unsure*, and the sender keeps the message as "may have run". That answer needs cluster version 7.

**Test.** `TestAReceiptFromAnUndoneHistorySwallowsNoMessage` and `TestAPairThatMovesByExportAndImportKeepsAFailingMessage`.

**Cost.** A message that still waits at the import runs on the new state, even if it had run before the export was made. When a pair moves amid a batch, some messages that did run are kept for the operator.
