# An accepted jump ended the wait for a lower bound

**Found by** an independent tester (a model), by reading. The simulator showed it.

**How it showed.** A deploy lowered a bound of five minutes while a copy was cut off, and was told to wait. An operator accepted a jump of eight minutes, and the deploy then passed at once. The copy could still answer by the old bound.

**Cause.** The wait is counted from a date in the notice, and the copy's bound runs by its monotonic clock.

**Fix.** The notice names the era of its date (version 7). In another era it is given again.

**Test.** The story "a jump ahead is accepted while a lower bound waits for a cut-off node", with its mutant.

**Cost.** A jump starts that wait afresh.
