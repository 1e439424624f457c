# An import under another name swallowed a message

**Found by** an independent tester (a model), working on backups.

**How it showed.** A message for `bob` had yet to run. The operator imported `alice`'s export as `bob`, and the message vanished.

**Cause.** The import merged `alice`'s receipts into `bob`'s. Hers had a higher number for that sender, so his message counted as one that had run. An archive didn't say whose it was.

**Fix.** Archives, now of format 3, name their group and its birth. An import that is no restore takes receipts only from the same group. From the same name in another cluster, or from an archive with no name, it takes them only into a group that has had no mail, since its senders may be imported with it.

Those receipts at first still swallowed a message that was waiting for such a group. The receiver can't tell it from one that ran before the export, but its sender can: only a letter that came in an archive can have run elsewhere.
So an import marks the letters and the receipts that it brings, and a marked receipt stops only a marked letter.

**Test.** `TestAnImportUnderAnotherNameLetsWaitingMessagesRun` and `TestAnArchiveOfUnknownOriginStopsOnlyTheMessagesThatWereImportedToo` in `e2e`.

**Cost.** Earlier releases can't read the new archives. An archive of an earlier release has no name, so if its sender's archive is imported too, it is taken for the receiver's own.
