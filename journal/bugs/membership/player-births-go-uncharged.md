# A player created groups past its allowance

**Found by** an independent tester (a model), working on limits.

**How it showed.** A player who may create 5 groups created 50, by calls that had just enough time left to ask for a birth.

**Cause.** The charge guessed from the timeout that the call had asked for, not from what was left of it. It also charged short calls to groups that exist.

**Fix.** The router says whether the call ended with a birth asked for and unanswered, and exactly those are charged, unless the entry is cut off.

**Test.** `TestACallThatLeavesBeforeItsGroupIsBornSaysSo` and `TestAPlayerPaysForTheBirthsThatItDidNotWaitFor`.

**Cost.** While the directory is out, a call that has no route to a group that exists is charged as well.
