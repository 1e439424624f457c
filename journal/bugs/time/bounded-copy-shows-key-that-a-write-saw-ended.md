# A bounded copy showed a key that a write in the same state had seen end

**Found by** an independent tester (a model), working on the core, with a record of clients' requests.

**How it showed.** With a copy's clock 100 ms behind the owner's, it showed a boss as dead with its shield still up, though a boss dies only once its shield has ended.

**Cause.** A bounded copy ran reads at its own time, and ignored the time in the header. A causal site did not.

**Fix.** One function gives both the time of a run.

**Test.** The story "a bounded copy whose clock is behind holds a write that has seen a key end".
