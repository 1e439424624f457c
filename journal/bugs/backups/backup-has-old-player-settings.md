# A backup held old settings

**Found by** an independent tester (a model), working on backups.

**How it showed.** A backup that began at a cut-off regional exited 0 with players' settings from before the cut.

**Cause.** The node answered from its own copy.

**Fix.** See [the gate that reads the root](../security/ended-admin-token-takes-cluster-back.md).

**Test.** `TestANodeThatIsBehindNeitherAnswersNorRefusesByItsCopy`.

**Cost.** That of the gate.
