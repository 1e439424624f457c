# A rollback shipped the wrong code

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** Through an edge that had missed version 3, `rollback` deployed the code of version 1, and said that it had succeeded.

**Cause.** The edge chose "the one before" from its own copy, and the root took any code.

**Fix.** [The gate that reads the root](../security/ended-admin-token-takes-cluster-back.md). The rollback also names the version that it is to become, and the root refuses it if a deploy has come between.

**Test.** `TestANodeThatIsBehindNeitherAnswersNorRefusesByItsCopy`, and the story "a rollback is overtaken by a deploy".

**Cost.** A rollback that overlaps a deploy gets 409.
