# One broken link took all groups from the edges at its ends

**Found by** an independent tester (a model), working on broken links.

**How it showed.** Both ends reached all other nodes, and nobody called. After 75 s they had lost nearly all of their 250 groups each. Groups with timers left within seconds.

**Cause.** A voter stood for background work on its own verdict. If it lost, it asked a voter that was ahead to stand, and that one did.

**Fix.** No repair begins, since neither end is lost. While witnesses reach an owner, its successor doesn't stand for due timers, and sends its touches by way of another voter ([two kinds of down](../../decisions/outages/two-kinds-of-down.md)). That one takes over only if it can't reach the owner either.

**Not chosen.** To pass a lost background campaign to nobody. A voter that isn't behind would still have won.

**What is left.** A call, a message or a copy's renewal at one end still takes the group from the other.

**Tests.** `TestABrokenLinkCostsNoGroupItsOwnerOrAVoter`, and the story "an owner with a timer loses its link to its successor".
