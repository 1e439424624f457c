# A write's second run missed keys that had expired since its first

**Found by** an independent tester (a model).

**How it showed.** A request ran on both sides of a cut, so the owner ran the site's later writes again. Those had scored a point in a round with a lifetime, and banked its 101 points. The bank got 1, and the round came back with no end.

**Cause.** The second run had the first one's `Now`, but today's state. The sweep had removed the round, and the merge dropped the site's own writes to it as too late.

**Fix.** A causal group [retains expired values](../../decisions/bounded-and-causal/retained-values.md), and applies late writes to them. A second run sees those that were alive at its `Now`.

**Test.** `TestASecondRunSeesTheKeysThatHadYetToExpire` in `state`, and the story "writes run again after the end of a counter that they read".

**Cost.** Such a run scans where it would use an index. It needs cluster version 7.
