# A local write is saved after the owner has told its repeat `applied: "no"`

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A cut-off site took a write, and its answer was lost. New code at the owner refused the repeat with "no". The cut healed, and the write was saved.

**Cause.** The owner took its lack of a record for proof, and knew nothing of the sheet.

**Fix.** An error says "no" only of an attempt that is known to be its request's only one. See [the decision](../../decisions/bounded-and-causal/not-applied.md).

**Test.** `TestOnlyASoleAttemptIsToldThatNothingWasApplied`. In the simulator's seeds, the checker holds each repeat's "no" against all attempts begun by then.
