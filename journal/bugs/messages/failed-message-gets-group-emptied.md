# A message that had only failed got its receiver emptied

**Found by** an independent tester (a model), trying to break [the fix for the sender's side](../backups/rerun-restore-empties-live-function.md).

**How it showed.** A group in the backup sent one message to a function that the backup lacked, and the method failed on it. `restore --overwrite` exited 0, and had emptied the receiver: 0 of its 7 writes were left.

**Cause.** A failure leaves a receipt at the receiver, and a restore took any receipt for a message that had run.

**Fix.** A receipt now says whether every attempt so far has bounced, as a sender's channel does. A pair is linked only if either side knows of a message that has run.

**Test.** `TestOverwritingKeepsAGroupAtWhichAMessageHasOnlyFailed` in `e2e`.

**Cost.** One bit. Receipts that an earlier release wrote lack it, which needed [another fix](old-failed-count-gets-group-emptied.md).
