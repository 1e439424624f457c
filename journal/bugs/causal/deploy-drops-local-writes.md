# A deploy during a cut drops the writes that a cut-off site has answered

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** Code with no migration was deployed during a cut, and wrote the group. All that the site had answered was dropped, 10 writes of 10. The manual allowed that, but a causal group is to keep a client's own writes.

**Cause.** New code may write another key under the same request ID, and a sheet didn't say which IDs it had answered. So any change of code shut out every sheet.

**Fix.** A sheet lists its IDs, and is saved unless other code has decided one of them. [The decision](../../decisions/bounded-and-causal/sheets-across-deploys.md) has the options and the costs.

**Test.** The stories in `sheets/deploys.go`, from "a sheet outlasts two deploys, and the end of its process" on, with their mutants. The seeds no longer excuse a lost session after any deploy, but only after a migration, an import, or a request that two releases have run.

**What is left.** A deploy [still drops a sheet](deploy-in-long-cut-drops-local-writes.md), and says so, if the cut outlasts the group's request records, or the sheet has over 16,384 writes. Nothing can then show that no request would count twice.
