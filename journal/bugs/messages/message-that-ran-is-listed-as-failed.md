# A message that had run was kept as failed once its receiver was deleted

**Found by** an independent tester (a model), working on the core.

**How it showed.** A sender's owner was killed while answers were on their way, and each receiver was deleted as soon as it showed the payment. 7 of 16 messages that had run were listed as failed, just like those that never had.

**Cause.** A deleted group refuses every attempt, and the sender took that for the outcome.

**Fix.** The directory keeps a deleted group's receipts, for backups. The sender now asks for them, and lists the message only if they don't name its attempt as run.

**Test.** The story "a message has run, and its receiver is deleted before its sender hears", and its mutant.

**Cost.** A read of the directory for each attempt at a deleted group. The message waits while that can't be read.
