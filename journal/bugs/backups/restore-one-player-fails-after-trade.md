# The recipe for one player failed if she had traded during the backup

**Found by** an independent tester (a model), working on backups.

**How it showed.** For 16 of 30 groups, the manual's `tar xO` gave an archive that `import` called damaged.

**Cause.** A backup has another entry each time that it saves a group again, and `tar` joined them.

**Fix.** `tagalong import --backup FILE` checks the whole file and takes the group's last entry. It refuses a group that the backup has as deleted.

**Test.** `TestOneGroupOfABackupIsItsLastEntry`.

**Cost.** None.
