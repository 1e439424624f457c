# Failed messages filled a causal group

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A causal group went on sending to a receiver that failed every message, until it was at 8 MiB and took no other write.

**Cause.** Only an owner checked the limit of 2 MiB of failed messages to one receiver.

**Fix.** A site makes the same check, against its copy.

**Test.** The simulator's story "a site sends to a receiver that has failed too many messages".

**Cost.** None. A site may still pass the limit by what it sends before its copy shows the failures.
