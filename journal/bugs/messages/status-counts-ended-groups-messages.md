# `status` counted messages that had run

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** Groups sent a message from a timer just before their life spans ended. `status` kept saying that messages had waited for 15 s.

**Cause.** A wake counted the message, and only the next wake took it off. A deleted group has none.

**Fix.** A count goes when its group's outbox empties, and when its replica is dropped.

**Test.** The story "a group is deleted just after a wake has counted its message".

**Cost.** A look in a map for each outcome.
