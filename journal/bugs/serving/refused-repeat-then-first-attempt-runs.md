# A request that was refused with `applied: "no"` runs afterwards

**Fixed. Found by** a reviewer (a model), who tried the rule that a quorum's word proves "no".

**How it showed.** A purchase waited at a paused entry. Its repeat at another was refused for want of gold, with "no". The player earned gold, the entry woke, and the first attempt spent it.

**Cause.** A refusal stores nothing, and no node can know of an attempt that is still on its way.

**Fix.** An error says "no" only of an attempt that is known to be its request's only one. See [the decision](../../decisions/bounded-and-causal/not-applied.md).

**Test.** `TestOnlyASoleAttemptIsToldThatNothingWasApplied`. In the simulator's seeds, the checker holds each repeat's "no" against all attempts begun by then.
