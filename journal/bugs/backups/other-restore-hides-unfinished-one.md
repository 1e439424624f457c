# The restore of another backup hid an unfinished one

**Found by** a review of [the record of a restore's progress](late-interrupted-restore-empties-live-function.md), and reproduced by a developer (a model).

**How it showed.** A restore was killed when it had turned back a payer and not the payee. An older backup, which lacked their function, was then restored. `status` said that nothing was wrong, and the next backup passed for whole, with the money in both wallets.

**Cause.** The cluster keeps one record, of the latest restore, and each restore ends every group's hold.

**Fix.** While one backup's restore is unfinished, or has failures that a rerun may mend, another backup is restored only if it has the function of every group in the cluster. Otherwise `restore` stops before it changes anything. `--linked keep` goes on, for the case that the first file is lost.

**Test.** `TestARestoreOfAnotherBackupDoesNotHideAnUnfinishedOne` in `e2e`.

**Cost.** The record doesn't name the first backup's functions, so it also stops for one that neither backup has.
