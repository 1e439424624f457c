# A game with life spans could seldom be restored in place

**Found by** a reading of [the fix that refused such a restore](restore-drops-ended-groups.md).

**How it showed.** Some group of the backup had ended since, or had been deleted after sending messages. `restore --overwrite` refused before it changed anything. The operator needed a new cluster, or gave up what those groups held with `--skip-ended`.

**Cause.** A deletion was final in the directory, in the first voters' tombstones and in the horizon of minted names.

**Fix.** The restore revives each such group as [a new generation](../../decisions/messages-and-backups/generations.md), once all groups are held and their links are read. It then imports it as any other, and names it.
Without `--overwrite`, or before the cluster's version is 7, it refuses as before. A deleted group that has no life span and owes nothing stays deleted.

**Tests.** `TestARestoreInPlaceBringsBackAGroupThatHasEnded`, which was refused before, and `TestARestoreUndoesNoDeletedSendersMessageUnasked`. The simulator's six stories in `backups_revival_test.go` catch four mutants.

**What went wrong on the way.** At first the number of a deleted config was translated as it was read. The recorded messages of versions 5 and 6 hold its meaning as well as its bytes, so the comparisons translate it now.

**Cost.** A player who was erased after sending a message comes back, as in a new cluster, and must be erased again. The decision has the other costs.
