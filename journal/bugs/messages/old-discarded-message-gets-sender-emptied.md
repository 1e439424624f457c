# An earlier release's sender was emptied for a message that was discarded

**Found by** reading the cost of [an earlier fix](old-failed-count-gets-group-emptied.md).

**How it showed.** In a test with counts as the second release stored them, `restore --overwrite` emptied a group of a function that the backup lacked, though its only message had failed and been discarded.

**Cause.** That release left a sender the same count whether a message had run or was discarded, and a restore took it for a link. Nothing in the count tells them apart: the version of the last bounce is cleared with the last failed letter.

**Fix.** A sender now records that a message has run. A count without that record proves no link, so the receiver's receipt decides. If that shows none, the group is left as it is and named, and `--linked` settles it.

**Tests.** `TestAnEarlierReleasesSenderIsEmptiedOnlyIfItsMessageRan` in `operate`, and `TestASendersCountProvesALinkOnceALetterHasRun` in `state`.

**Cost.** Ten bytes for each receiver of a group. While another function's group has such an old count, a restore also reads the groups that it will overwrite, and needs `--linked` if the receiver has forgotten the sender.
