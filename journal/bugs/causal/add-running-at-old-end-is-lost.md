# A saved add was lost if it was running as its counter's old end passed

**Found by** an independent tester (a model), checking a record of clients' calls.

**How it showed.** A cut-off site renewed a counter of 1 in time. At the owner, an add of 500 began just before the old end, and finished after it. It was answered 501, and saved. After the cut the counter was 1.

**Cause.** An owner applies a run at a later time than the run's own, and drops an add whose counter has ended by then. Only a site's writes were also replayed on the [retained values](../../decisions/bounded-and-causal/retained-values.md). In the same way, a delete left there the adds that it had taken.

**Fix.** The owner's own runs are replayed too, and so is the retry of a kept write.

**Test.** `TestAnOwnersRunCountsInACounterThatEndsMeanwhile`, and the story "an add is running at the owner as a counter ends…", with a mutant.

**Cost.** A causal write whose run passes a millisecond's end reads one more key.
