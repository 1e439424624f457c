# The repeat of a saved write says `applied: "no"` once its player is banned

**Fixed. Found by** an independent tester (a model), working on players' access.

**How it showed.** A purchase was saved, and its answer was lost. The game was closed, or its player banned. The repeat got 403 and "no", so a program would buy again.

**Cause.** "No" was every error's default, and a lockout refuses a call before any group is asked.

**Fix.** An error says "no" only of an attempt that is known to be its request's only one. See [the decision](../../decisions/bounded-and-causal/not-applied.md).

**Test.** `TestOnlyASoleAttemptIsToldThatNothingWasApplied`. In the simulator's seeds, the checker holds each repeat's "no" against all attempts begun by then.
