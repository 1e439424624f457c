# One lost group held up every rolling restart, and its last voter's removal

**Found by** an independent tester (a model), working on disaster recovery.

**How it showed.** Two of a group's three disks were given up together. `status` named the group as lost, but also as "being repaired", so `status --wait` never passed again. `drain` and `remove` of the third node never ended.

**Cause.** Only the search of the directory knew that such a group can't be repaired. Its last seat went on counting it. So did the sites and buddies of a causal group, whose writes could never commit.

**Fix.** A seat whose own config can have no quorum asks the directory, since it may only be out of date. So does a holder of causal writes whose pushes fail while they matter to a repair or a drain.
If the directory agrees, what is held counts as a remnant and not as under strength. A drain hands over all else, and then fails with the cause and the way out.

**Considered.** The drain could succeed and leave the remnant behind. But a clean removal testifies that the disk held nothing, and the remnant may be the only copy of its data. So the tester's script, which wants `remove` to succeed, passes its waits and still exits 1.

**Test.** `TestAGroupThatIsLostForGoodHoldsNothingUp`, at all three levels, and `TestADrainEndsWhenOnlyRemnantsOfLostGroupsAreLeft`.

**Cost.** A question to the directory for each such seat, and one in ten seconds for each such stream. A group that was lost before the directory had it still counts as under strength.
