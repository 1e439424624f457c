# Messages that waited for a migration starved other senders

**Found by** an independent tester (a model), trying to break [the closing of streams](../deploys/deploy-loses-causal-adds.md). That fix had caused it.

**How it showed.** With a migration postponed, 60 groups sent messages to a method that only the new code had. Others' messages to an old method didn't run in 40 s.

**Cause.** Each waiting attempt ran to its timeout, so its node took the receiver for silent, and gave it one attempt at a time.

**Fix.** The receiver ends such an attempt at once, with no outcome. A receiver that answers isn't silent.

**Test.** The simulator's story "messages wait for a postponed migration, beside one that the old code takes".

**Cost.** Each waiting sender asks again every second.
