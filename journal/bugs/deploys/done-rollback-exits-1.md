# A rollback that had worked exited 1

**Found by** an independent tester (a model), trying to break the fix of [closed-method-stays-open-in-cut](closed-method-stays-open-in-cut.md). No release has it.

**How it showed.** With two edges out, a rollback that took a players' method away exited 1. Run again, it brought the bad code back, and exited 0.

**Cause.** That fix made an error of nodes that a narrower rule had missed. A deploy is safe to repeat, but a rollback isn't.

**Fix.** A rollback only warns of them.

**Test.** `TestARollbackThatMissesNodesSucceeds`.

**Cost.** A script must read `unaware` from `--json` to learn of those nodes.
