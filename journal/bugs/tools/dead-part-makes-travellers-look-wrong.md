# A dead generator makes groups look wrong

**Found** at the [full size](../../decisions/measuring/last-rungs.md#the-check), where the check reported violations in eleven inventories and a neighbourhood.

**Cause.** An attempt was recorded when it ended. So a part that died took its last writes with it, and any that had hung, and other parts' reads of them looked wrong.
The merge made up for that by leaving out the dead part's last minute, and all later calls to shared groups. It forgot travellers' groups, and could know nothing of a write that had hung for longer.

**What failed.** The first fix left out more: every group that several parts had called. That explained ten of the twelve, and checked less.

**Fix.** The client tells of each attempt before it leaves (`OnSend`), and a write stays in the air until its record has reached the kernel. One flush serves all that are there, and as a rule ends long before the radio's 6 ms.
The check takes such a record for a write of unknown outcome, unless another tells how it ended. The merge now leaves nothing out, and only lets a dead part's file break off.
The totals of teams were all dropped when a part died. Now only those of its own players' teams lose their upper bound.

**Cost.** A kept write has two records. A write that was given up and then fenced off has no record of that end, so it stays unknown even if its first attempt is refused later.

**Tests.** `TestAWriteIsInTheFileBeforeItReachesItsEntry`, `TestADeadGeneratorHidesNoViolationAndMakesNone` and `TestADeadGeneratorExcusesOnlyItsOwnTeamsForBeingHigh`.
