# A node whose certificate had ended said that it was ready

**Found by** an independent tester (a model), working on access.

**How it showed.** An edge missed a rotation, and was started with no join token. Every call got 503, for good, but `/healthz` gave 200.

**Cause.** Only a node with a join token looked at its peers' refusals.

**Fix.** Every node looks, each 5 s. If it has been refused, and can't read the root, it logs the cure and answers every request with 503 and that cure. So it serves no causal copy to tokens that have ended either. One peer's refusal isn't enough, since a stolen edge could make it.

**Test.** `TestANodeThatIsLockedOutSaysSo`.

**Cost.** It still says "ready" for about its first ten seconds.
