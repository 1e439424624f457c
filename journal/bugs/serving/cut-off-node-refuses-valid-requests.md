# A cut-off node gave valid requests 403 and 404

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** A cut-off edge refused a socket from a newly listed origin, and the logs and the rollback of a new function.

**Cause.** Each refused by the node's own copy of the catalog.

**Fix.** `Server.unlessNews` lets such a refusal stand only after a read of the root, and otherwise answers 503. It covers origins, preflights, logs and the status of one node. The node does the same for a watch of a write. Rollbacks and revocations pass [the gate that reads the root](../security/ended-admin-token-takes-cluster-back.md).

**Test.** `TestANodeThatIsBehindNeitherAnswersNorRefusesByItsCopy`, and the story "a node that is cut off is asked to watch a write".

**Cost.** A true refusal takes up to 200 ms longer, since such reads are spaced.
