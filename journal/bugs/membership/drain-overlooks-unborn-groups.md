# Removing two drained nodes ended groups whose first call had timed out

**Found by** an independent tester (a model), working on drains and removals; two of them found it separately.

**How it showed.** The directory had entered the groups, but no call had reached their seats. Two of their nodes were drained and removed, and those names answered `no_quorum` for good.

**Cause.** A drain went by the seats that the node held. The search of the directory looked only for retired disks.

**Fix.** The search looks for every seat that repair would replace. A draining node asks the regionals until no entry names it, and `drain` waits for that.

**Test.** The story "a group is entered but never reached, and its edges are drained and removed together", and `TestStatusNamesAGroupThatHasLostMostOfItsSeats`.

**Names that were already ended** can't be mended safely. Nothing records whether their nodes were drained or destroyed, so they may have had writes. `status` names them. An entry that has lost only a minority is repaired when the regionals next start.

**Cost.** A drain takes a second or two longer, and each regional reads its shards at least once for it.
