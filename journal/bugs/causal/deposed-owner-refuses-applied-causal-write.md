# A deposed owner refused the repeat of a saved causal write

**Found by** an independent tester (a model).

**How it showed.** The owner was paused, and a write was saved at the next. Its repeat reached the first as that woke, and got 422 with `applied: "no"`.

**Cause.** A causal owner confirmed no answer that committed nothing. It found no record, ran the method on its old state, and passed the refusal on.

**Fix.** A refused write waits for a quorum's word from after it arrived. So does a read under a used ID if its method was once a write, and, at every level, a 409 or 410 for an ID. See [the answers that need no quorum](../../decisions/bounded-and-causal/answers-without-a-quorum.md).

**Test.** The story "a saved causal write is repeated at a deposed owner, whose state would refuse it".

**Cost.** A round among the voters for each such refusal.
