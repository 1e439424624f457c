# Four players' stalled bodies got every call refused

**Found by** an independent tester (a model), working on access.

**How it showed.** They announced bodies of up to 1 MiB, and sent none. Every other call at that edge got 429.

**Cause.** Three players' shares were the whole budget for requests, which kept nothing back.

**Fix.** Budgets have [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md), and a staller loses its connection to a caller that holds little.

**Test.** `TestAFewPlayersStalledBodiesLeaveRoomForOthers`.

**Cost.** See that decision.
