# A node that had missed a rotation of certificates was locked out

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** A dead edge was removed so that `rotate certificates` could end. It was taken back, and started with a good join token. It never got in, and `/healthz` gave 200.

**Cause.** A node used its join token only if it had no credentials. Its peers' refusals looked like a cut.

**Fix.** A node that has a join token, and hasn't reached the root 5 s after its start, asks a seed for a certificate. It takes that only if the seed is of its own cluster and says that the old one has ended.

**Test.** `TestANodeThatMissedARotationJoinsAgainWithItsToken`.

**Cost.** One needless request from a node that starts while it is cut off. Without a join token the node still acts as if cut off, which counts as ready.
