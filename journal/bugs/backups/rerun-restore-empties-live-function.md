# Finishing a restore emptied a group whose message had never run

**Found by** an independent tester (a model), working on backups.

**How it showed.** A live group had a message waiting for a function that a restore was to bring. The restore was interrupted, and finished with `--overwrite`, as it says. That emptied the live group, which was in no backup.

**Cause.** Any count of letters was taken for a link, though none of them had run.

**Fix.** A sender notes whether it has yet heard that a letter to a receiver has run. Until then its count is no link: it still has every such letter, so it agrees with a receiver that is turned back.

**What wouldn't work.** Going by the receiver's receipts. An interrupted restore may have dropped them.

**Test.** `TestOverwritingKeepsAGroupWhoseMessagesToTheBackupsHaveNeverRun` in `e2e`.

**Cost.** Ten bytes for each pair, until its first letter has run. A count that an earlier release began is still taken for a link.
