# A restore made good a request that an import had undone

**Found by** an independent tester (a model), trying that fix.

**How it showed.** An import undid an order. After a backup and a restore, its replay got 200 and a count of 510, while the player had 10.

**Cause.** [The fix for imports](import-keeps-undone-request-ids.md) tells undone records by the group's own versions. An export still held them, and the next import took them for records that stand.

**Fix.** An export leaves them out.

**Test.** `TestAnExportHasNoRequestThatAnImportHasUndone`.

**Cost.** The export of a group that has had an import decodes each record.
