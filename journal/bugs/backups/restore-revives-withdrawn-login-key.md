# A restore brought back a withdrawn login key

**Found by** an independent tester (a model), working on backups.

**How it showed.** A key leaked and was replaced. After `restore --overwrite` the thief's token worked again, and the honest players' didn't.

**Cause.** A restore replaced all of the players' settings with the backup's.

**Fix.** It turns back only their limits. The login service and the origins go only to a cluster that has none, and whose groups aren't being overwritten: having no key may itself be a withdrawal. The command says if the backup's differ.

**Test.** `TestARestoreBringsBackNoWithdrawnLoginKey`.

**Cost.** A restore in place doesn't undo an intruder's change of the login service. It says that the two differ.
