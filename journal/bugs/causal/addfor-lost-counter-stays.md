# An `AddFor` was dropped, and its counter never ended

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** `AddFor` on a counter with no end committed after the end that it gave. The old count stayed for good, in strict groups too.

**Cause.** An add that came after its end was dropped, on the assumption that the stored counter had that end too.

**Fix.** A call notes that its `AddFor` gave an end to a counter with none, and what it saw of that counter. If it commits after that end, it acts as a delete of what it saw.

**Test.** `TestAnAddThatComesAfterTheEndThatItSaw` in `state`, and `TestAStrictCounterEndsThoughItsCallOutlastsTheEnd`.

**What we got wrong.** Treating every late `AddFor` so would delete a counter that another site had meanwhile put for good.

**Cost.** One more read for each key of an `AddFor`.
