# After every node was frozen, tokens outlived their ends

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** All nodes missed 25 s, and woke with right dates. A token that had ended meanwhile passed for that much longer.

**Cause.** Tokens went by the cluster's time alone, which follows no jump of the clocks.

**Fix.** A token that has ended by most regionals' clocks gets 503. From a step of its own date until its next poll, a node counts that date too.

**Tests.** The story "every node is frozen, and wakes with its date set", and `TestNoTokenPassesThatTheClocksMayHaveEnded`.

**Cost.** While most regionals' clocks are wrongly ahead, players whose tokens end within the gap are refused. [One case is left](frozen-node-takes-ended-tokens.md).
