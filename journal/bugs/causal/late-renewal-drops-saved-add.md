# A counter that was prolonged in a cut lost a saved add

**Found by** an independent tester (a model).

**How it showed.** A cut-off site prolonged a counter of 1 by an hour, and the owner added 100, both before its end. The cut healed after that end. The counter lived on, as 1.

**Cause.** The owner's sweep removed the counter, with the tally of its adds. The site's put then met nothing.

**Fix.** A causal group [retains expired values](../../decisions/bounded-and-causal/retained-values.md) while a site may have run on them. A late put gets the adds that it had not seen, from those too.

**Test.** `TestACounterThatACutOffSiteProlongsInTimeKeepsItsAdds` and `…KeepsAliveHasEveryAdd` in `state`, and the story "a cut-off site prolongs a counter in time, while the owner adds to it".

**Cost.** See that entry. It needs cluster version 7.
