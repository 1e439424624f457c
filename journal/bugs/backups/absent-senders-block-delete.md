# A group whose many senders didn't exist could never be deleted

**Found by** a developer (a model), reading [the fix for huge counts](huge-counts-block-delete-and-backups.md).

**How it showed.** In the simulator. A group with over 16 MiB of receipts was imported without its senders. Each `delete` said to try again in some minutes, for ever.

**Cause.** A receipt was forgotten only on its sender's word, since a sender that doesn't exist may yet be imported with its messages.

**Fix.** When counts stand in the way of a delete, or of a life span's end, the next pass forgets such senders too. The group notes their highest number. A message up to that from a sender that it doesn't know is kept as "may have run", so none runs twice and none is dropped.

**Test.** `TestAGroupIsDeletedWhoseManySendersDoNotExist`, which failed without the fix, and `TestTheMessageOfASenderThatWasForgottenUnaskedMayHaveRun`.

**Cost.** Two fields in that group's ledger, at cluster version 7. Senders that are imported after the refused delete leave their old messages to an operator.
