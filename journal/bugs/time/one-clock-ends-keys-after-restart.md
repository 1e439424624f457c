# After a restart of every node, one clock ended keys everywhere

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** One regional booted three hours ahead, and two a day behind. The cluster took the first one's time, and a key of an hour was gone.

**Cause.** The two slow clocks counted toward the quorum, and then had no vote.

**Fix.** Most regionals' clocks must agree, and lie within ten minutes of the stop ([the rule for dates](../../decisions/time/a-time-that-others-bear-out.md)). Half will do if all the others are heard, and are outside that span.

**Test.** The story "the power is cut, and the regionals' clocks then disagree", with its mutants.

**Cost.** Regionals with no battery get the time only once their clocks are set.
