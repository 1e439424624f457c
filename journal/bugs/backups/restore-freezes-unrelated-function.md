# A second restore failed over an unrelated function

**Found by** an independent tester (a model), trying to break [an earlier fix](restore-keeps-busy-market.md).

**How it showed.** A newer function sent messages only to itself, and one of its groups had forgotten its peers. A second `restore --overwrite` named all 1,501 as failed, and left their messages held.

**Cause.** An import drops counts that may be the only trace of a link. So that fix took every group that had ever been imported for one that had forgotten its peers.

**Fix.** Traces matter only if a restore leaves a forgetful group that may be linked as it is. Only such a restore marks the groups that it imports as having forgotten.

**Test.** `TestAGroupThatHasForgottenItsPeersIsNotTakenForUnlinked`, which now restores twice, over groups that were restored before.

**Cost.** A link whose traces an earlier release's restore has dropped is not doubted.
