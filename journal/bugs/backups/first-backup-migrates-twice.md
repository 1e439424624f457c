# A first-release backup was migrated twice

**Found by** an independent tester (a model), working on backups.

**How it showed.** A read had migrated a group under the first release. Restored, it was migrated again, and 1,000 cents became 100,000. The warning came after the import.

**Cause.** [The archive can't tell](../../decisions/messages-and-backups/first-backups.md), and the restore guessed.

**Fix.** The restore finds those groups while it checks the file, and stops until `--unsure` says `migrate` or `keep`. A group is in doubt if any version after its last record has a migration, not only the current one. `import` asks too. The same holds for a later archive of a group that the first release had imported, which names no writer either.

**Test.** `TestTheFirstReleasesBackupIsRestoredWhole` in `e2e`. It used to demand the warning, and now demands the refusal and both answers.

**Cost.** Such a restore needs a flag. One answer holds for all the groups in doubt.
