# A rescue named sound groups if a message had once met a deleted one

**Found by** an independent tester (a model), working on the rescue of stopped stores.

**How it showed.** A cluster was stopped cleanly, so its stores were of one instant. Long before, a group had sent to a peer that was deleted. `rescue` named both as being from different moments, and the sender's other waiting messages were never delivered after the restore.

**Cause.** A message to a deleted group takes a number and leaves no receipt. So the sender had delivered more than the receiver had received, which is also how an earlier copy of the receiver looks.

**Fix.** A deleted group has no later state, and its name is never used again. So it can't be the earlier of the two. The other direction is still compared.

**Test.** `TestARescueNamesNoGroupForAMessageToADeletedOne`.
