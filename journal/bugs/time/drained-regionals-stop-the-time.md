# Drained regionals that were off kept a restarted cluster without its time

**Found by** an independent tester (a model), working on the operator's tools. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it showed.** Three regionals of six were drained and switched off, and the other three restarted together. Every call that needed the time got 503, and `time accept` refused.

**Cause.** The nodes and the command counted the drained ones among the regionals of which most must answer.

**Fix.** A drained regional counts only if it answers. The count never falls below three for that, so no single clock sets the time.

**Tests.** The story "every node restarts while one regional of four is drained and off, and another is dead", with its mutant, and `TestDrainedRegionalsThatAreOffHaveNoClocksToMiss`.

**Cost.** While they are off, fewer wrong clocks make a majority.
