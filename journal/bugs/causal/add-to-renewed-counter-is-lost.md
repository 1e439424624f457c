# An add was lost from a counter that was renewed in time

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A cut-off site added 5 to a counter, and another prolonged it with `PutFor`. The cut healed after the old end, and the 5 were gone.

**Cause.** The add was judged only by the end that its call saw. Nothing told a renewed counter from a new one.

**Fix.** A put of a number over a live causal counter keeps the earliest end that it has replaced. A late add that names that end, or a later one, counts. A delete or the counter's end forgets it.

**Test.** `TestAnAddThatComesAfterTheEndThatItSaw` in `state`.

**Cost.** Seven bytes in a renewed counter, which is a new layout. A renewal that itself arrives after the old end comes too late: the counter has ended, with the adds that the renewal hadn't seen.
