# After one more deploy, the check for narrower access said nothing

**Found by** an independent tester (a model), working on deploys, by reading.

**How it showed.** A deploy that narrows access names the nodes that have not heard, and advises to deploy the same code again to check. Once another version had followed, that check named nobody.

**Cause.** It compared only with the version before.

**Fix.** A repeated deploy compares with every version that a node may still go by, which is those of the last day.

**Test.** `TestARepeatedDeployChecksEveryRuleThatANodeMayStillHave`.

**Cost.** None for a new version.
