# A dead generator makes travellers' groups look wrong

**Found** at the [full size](../../decisions/measuring/last-rungs.md#the-check), where the check reported violations in eleven inventories.

**Cause.** When a part dies, the merge leaves out its last minute, and the same stretch of the groups that all players share. It took a player's own groups to belong to one part.
But travellers are handed from part to part. So the dead part's last writes to their inventories were left out, and other parts' later reads of them were kept.

**Fix.** A group that several parts' histories name counts as shared.

**Test.** The case "a traveller came from it" of `TestADeadGeneratorHidesNoViolationAndMakesNone`.
