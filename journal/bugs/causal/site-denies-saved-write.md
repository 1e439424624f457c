# A cut-off site tells the repeat of a saved write `applied: "no"`

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A saved write's answer was lost. Its repeat over HTTP, at a cut-off site whose copy lacked it, got 503 and "no".

**Cause.** The site guessed at earlier attempts from its own copy.

**Fix.** An error says "no" only of an attempt that is known to be its request's only one. See [the decision](../../decisions/bounded-and-causal/not-applied.md). The site's guesses are gone.

**Test.** `TestOnlyASoleAttemptIsToldThatNothingWasApplied`. In the simulator's seeds, the checker holds each repeat's "no" against all attempts begun by then.
