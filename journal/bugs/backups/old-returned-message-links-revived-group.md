# A message that came back still links its sender to a receiver that lives again

**Found by** a reviewer (a model), checking the test of [old-returned-message-links-groups](old-returned-message-links-groups.md).

**How it showed.** As there, but the deleted receiver is revived before the backup is taken. `restore --overwrite` empties the sender unasked. It has been shown against a mock of the cluster, not on real nodes.

**Cause.** The restore doubts a sender's count only if the receiver is deleted, or has been revived since the backup.

**Fix.** A restore now [empties no linked group unasked](../../decisions/messages-and-backups/closing-for-a-restore.md#asking-first), so it needs no proof of a link.

**Test.** `TestAMessageThatCameBackProvesNoLinkToAGroupThatLivesAgain` demands the question.
