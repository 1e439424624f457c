# Groups went back to a returned edge at five times the budget

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** An edge with 4,000 groups was paused and resumed. Its neighbour handed 3,800 back in under 4 s.

**Cause.** Handing back didn't ask the budget of moves.

**Fix.** It does, and a group that must wait goes back at a later call.

**Test.** `TestGroupsGoBackWithinTheBudgetOfMoves`.

**Cost.** Those 4,000 take 20 s to go back, and their calls take one more hop meanwhile.
