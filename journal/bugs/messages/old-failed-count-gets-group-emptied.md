# An earlier release's count of a failed message got its group emptied

**Found by** reading the cost of [an earlier fix](failed-message-gets-group-emptied.md).

**How it showed.** In a test with counts as the second release stored them, `restore --overwrite` emptied a group of a function that the backup lacked, though its only message had failed.

**Cause.** Those counts lack the bit that says that no message has run, and its absence was taken for a link.

**Fix.** A count whose latest outcome is a failure proves no link. Unless the other side shows one, the group is left as it is and named, and `--linked` settles it.

**Test.** `TestAGroupIsNotEmptiedForAFailedMessageThatAnEarlierReleaseCounted` in `operate`.

**Cost.** A pair whose earlier messages did run needs `--linked` too, while its latest has failed. An old sender whose only message was discarded needed [another fix](old-discarded-message-gets-sender-emptied.md).
