# An import dropped a message that had never run

**Found by** an independent tester (a model), working on backups.

**How it showed.** A player was exported while her gift waited. After a restore she sent that receiver something else, and was then imported. The debit came back, and the gift was left out.

**Cause.** An import took any number up to the channel's last for a message that the group had sent before. Numbers are times, so that holds only within one history of one group.

**Fix.** A message is left out only if the group still has it, or if the archive is the group's own and no restore lies between them. The channel's era shows that, since a restore raises the epoch and begins each channel anew. Another group's message is sent if its number is new here. Every other is kept as "may have run". HTTP requests go by the same rule.

Sending a group's own message from an undone history unasked, as before, is unsafe too: its receiver may be imported from that history as well, with the message's effects.

**Test.** `TestAnImportLeavesOutOnlyMessagesThatAreKnownToHaveLeft`.

**Cost.** The operator has more messages to judge: after an import across a restore, and after a second import of another group's archive.
