# A cut-off node threw away its copy after two idle minutes

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A read that a cut-off edge had answered got 503 later in the same cut.

**Cause.** A copy was dropped when it had no calls, or the disk was slow, even if it couldn't be fetched again.

**Fix.** A causal copy stays while its owner is out of reach, unless the node is draining.

**Test.** The simulator's story "a cut-off site is not called for three minutes".

**Cost.** The copies go on asking for their owners throughout the cut.
