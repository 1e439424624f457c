# An import under another name swallowed a message

**Found by** an independent tester (a model), working on backups.

**How it showed.** A message for `bob` had yet to run. The operator imported `alice`'s export as `bob`, and the message vanished.

**Cause.** The import merged `alice`'s receipts into `bob`'s. Hers had a higher number for that sender, so his message counted as one that had run. An archive didn't say whose it was.

**Fix.** Archives, now of format 3, name their group and its birth. An import that is no restore takes receipts only from the same group. From the same name in another cluster, or from an archive with no name, it takes them only into a group that has had no mail, since its senders may be imported with it.

**Test.** `TestAnImportUnderAnotherNameLetsWaitingMessagesRun` in `e2e`.

**Cost.** Earlier releases can't read the new archives. Such an archive of unknown origin can still hide a message that waits for a group which has never been sent one: that can't be told from a message which ran before the export.
