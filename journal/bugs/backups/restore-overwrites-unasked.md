# A restore without --overwrite replaced live groups

**Found by** an independent tester (a model), working on backups.

**How it showed.** Through a node that had missed a function's first deploy, `restore` exited 0 and turned a live group back.

**Cause.** The node listed its own copy of the functions, so the restore looked for no groups.

**Fix.** See [the gate that reads the root](../security/ended-admin-token-takes-cluster-back.md).

**Test.** `TestANodeThatIsBehindNeitherAnswersNorRefusesByItsCopy`.

**Cost.** That of the gate.
