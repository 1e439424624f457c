# `own` allowed more than the scaffolds said

**Found by** an independent tester (a model), calling a fresh scaffold as a player.

**How it showed.** Both scaffolds and the tutorial said that a player may use "only the group named after it". `ann` could also create `ann/1`, `ann/2` and so on, and so claim a starter pack 600 times an hour at each entry.
The example's mailbox gave each such name its own share of another player's list of offers.

**Cause.** The sentence was wrong. The rule is needed: a player's minted names begin with its ID and a slash.

**Fix.** The texts give the rule. The scaffolds' writes check that a player's group has its ID for a name, and the mailbox refuses offers from other names.

**What was considered.** To narrow `own` would break programs that follow the reference. A fourth kind of access would add to the ABI and both SDKs what one comparison does.

**Tests.** `TestScaffoldsWorkUnedited`, the Go scaffold's own `TestAPlayerHasOneGroup`, and `TestAPlayerOffersFromOneMailbox`.

**Cost.** None in the platform.
