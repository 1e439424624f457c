# The upgrade migrated groups that the first release had restored

**Found by** an independent tester (a model), working on backups.

**How it showed.** A group that the first release had restored, and not written since, had 1,010 cents before the upgrade and 101,000 after it.

**Cause.** That release's import recorded no version, and took that for "needs no migration". The second took it for the work of unknown code, and migrated from version 0.

**Fix.** Such a group is known by its epoch, since later imports take theirs from the date. Its owner takes its version from its request records. If an earlier release deployed a migration after that version, it may have run before the backup, [which can't be told](../../decisions/messages-and-backups/first-backups.md). The group's calls then get 422, which says to import or restore it with `--unsure`. The root marks this release's deploys, so that a new migration raises no such doubt. Exports and backups of such a group are judged in the same way.

**Test.** `TestGroupsThatTheFirstReleaseRestoredAreNotMigratedAgain` in `e2e`, on a folder that the first release wrote.

**Cost.** The groups in doubt are out of service until the operator answers. That includes dormant ones, which the second release migrated rightly, and those whose migration the second release deployed.
