# A jump during a roll call ended the wait for a lower bound

**Found by** an independent tester (a model), checking a record of requests. It was a gap in [an earlier fix](jump-ends-wait-for-lower-bound.md).

**How it showed.** A deploy that lowered a bound was waiting for a cut-off node. A jump of eight minutes was accepted, and in two tries of four the deploy passed. The cut-off copy then gave stale answers.

**Cause.** The time's era was checked only as the request began. After its roll call of 2 s, the node held a stored date against the new era's time.

**Fix.** If the era has changed since the request began, or the node is in doubt, that date doesn't shorten the wait.

**Test.** The story "a jump ahead is accepted during the roll call for a lower bound", with its mutant.

**Cost.** None beyond the earlier fix's.
