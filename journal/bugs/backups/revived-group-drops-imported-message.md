# A revived group dropped a message of another cluster's export

**Found by** an independent tester (a model), working on backups. No release had it: [an earlier fix](revived-group-sends-exported-message-again.md) caused it.

**How it showed.** A revived player went on in a second cluster, and was imported at home with a gift unsent. She had paid, nobody got the gems, and `failed` listed nothing.

**Cause.** A revived group gave its own `Born` to every export under its name. The other cluster's epoch was higher, so the export passed for the group's own since the last restore, whose messages it has dealt with.

**Fix.** The export keeps its `Born`. With another than the group's, its messages are kept as "may have run", unless the group still has them.

**Test.** `TestARevivedGroupKeepsTheMessageOfAnotherClustersExport`, seen to fail.

**Cost.** The operator must send such a message with `retry`.
