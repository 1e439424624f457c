# An import into a revived group sent an old message again

**Found by** the seeded test of coins, once it had life spans, revivals and plain imports: 3 seeds of 3,000. No release had it: [reviving groups](ended-groups-block-restore-in-place.md) caused it.

**How it showed.** A group was exported with a message on its way. It ended, a restore revived it, and the export was imported. The message ran again, and its coin was in two places.

**Cause.** A revived group has a new `Born`, so its own export passed for another cluster's, whose messages are sent.

**Fix.** A revived group sends no message of an export under its name, and keeps it as "may have run". The first form of this [lost a message](revived-group-drops-imported-message.md).

**Test.** `TestARevivedGroupSendsNoMessageOfItsOwnExportAgain`. The 3,000 seeds then passed.

**A wrong guess.** Other seeds failed because they imported an old cluster's export into a new one. That is documented to send its messages, so the test's new cluster starts with no exports.

**Cost.** Another cluster's messages, if imported into a revived group of the same name, wait for the operator too.
