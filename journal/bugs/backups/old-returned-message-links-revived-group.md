# A message that came back still links its sender to a receiver that lives again

**Open. Found by** a reviewer (a model), checking the test of [old-returned-message-links-groups](old-returned-message-links-groups.md).

**How it shows.** As there, but the deleted receiver is revived before the backup is taken. `restore --overwrite` empties the sender unasked. It has been shown against a mock of the cluster, not on real nodes.

**Cause.** The restore doubts a sender's count only if the receiver is deleted, or has been revived since the backup.

**Not fixed.** No fix has been tried. The restore could doubt every count that its receiver doesn't bear out, and would then ask far more often.

**Test.** `TestAMessageThatCameBackProvesNoLinkToAGroupThatLivesAgain` is expected to fail.
