# A patch took keys from across a migration after an import

**Found by** an independent tester (a model), working on backups.

**How it showed.** A group that was imported from unknown code was dumped, migrated, and patched back. Its old keys then counted as migrated, and 5 gold read as 0.

**Cause.** Version 0 stood both for unknown code and for a file that names no version, and the check skipped it on either side.

**Fix.** Zero is before every deploy. Only a file with no `function_version` skips the check, and `dump` leaves the field out for a group that nothing has written.

**Test.** `TestRestoredAndImportedGroupsAreMigrated`.

**Cost.** In Go, `Contents.FunctionVersion` is now a pointer. For a function with a migration, a file that gives 0 needs cluster version 7.
