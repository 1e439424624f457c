# The first release's receipt of a dropped message got its group emptied

**Found by** an independent tester (a model), reading [the fix for an earlier release's senders](old-discarded-message-gets-sender-emptied.md).

**How it showed.** In a test with a receipt as the first release stored it, `restore --overwrite` emptied a group of a function that the backup lacked.

**Cause.** That release dropped a message whose method failed, and left the same receipt as for one that had run. A restore took it for a link.

**Fix.** Such a receipt proves no link, and an import keeps that mark. Unless the other side shows a link, the group is left as it is and named, and `--linked` settles it.

**Tests.** `TestAGroupIsNotEmptiedForAFailedMessageThatAnEarlierReleaseCounted` in `operate`, and `TestTheFirstReleasesReceiptProvesNoLinkUntilALetterRuns` in `state`.

**Cost.** A pair whose messages all ran under the first release needs `--linked`. A receipt that the second release has imported has lost the difference, and still counts as a link.
