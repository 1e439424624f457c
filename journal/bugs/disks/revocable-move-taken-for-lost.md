# A group whose move could still be taken back was named as lost

**Found by** a developer, who gave cluster version 7 the tests of groups that are lost amid a move. An independent tester (a model) had noticed that they ran only at version 6.

**How it showed.** Most of a move's next voters were removed, and the old voters were slow to elect. `status` named the group as lost, and a drain would have advised giving up its sound replica.
And where a group really was lost, a learner of it forgot that at each new search, and counted as repairing for some seconds.

**Cause.** The search for lost groups didn't know that [a move can be taken back](move-to-dying-edges-loses-group.md). And a voter that has missed the last config finds its group lost only after passes that make no progress.

**Fix.** A voter's answer says whether its state is revocable, and the search applies the election's own rule. A node asks at once about the groups that its last pass found lost.

**Test.** `TestARevocableMoveThatLosesItsNextVoters`: three of its five cases failed without the fix.

**Cost.** A last field in that answer, at version 7.
