# Restoring a partial backup emptied sound groups

**Found by** an independent tester (a model), working on backups.

**How it showed.** A backup couldn't list a function, and named `FUNCTION/*`. `restore --overwrite` of that file emptied all 200 of its groups as newer.

**Cause.** The restore took a group's absence from the backup for proof that it was newer, and `*` for one group's name.

**Fix.** Such a function's groups that the backup lacks are left as they are, and each is named as failed.

**Test.** `TestARestoreSparesTheGroupsThatItsBackupCouldNotList` in `e2e`.

**Cost.** Their messages stay held for a day, as those of any group that fails.
