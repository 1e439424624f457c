# After a restore, a message that had run came back too

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A backup had a payment as on its way at the buyer, and as done at the market. The market took one more, and was deleted. After the restore, 100 gems were 140.

**Cause.** The market's last receipt matched none of the restored attempts, which read as "took nothing".

**Fix.** That of [the message whose receiver had gone](restore-loses-message-to-newer-ended-group.md). The sender, too, now takes a later receipt for a doubt.

**Test.** `TestTheRemainsOfAReceiverSayHowMuchOfABatchItTook` and `TestARestoreKeepsAMessageWhoseReceiverHasTakenItAndGone`.

**Cost.** The message is kept for the operator.
