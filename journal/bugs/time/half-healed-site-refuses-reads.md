# A cut-off site that heard its peers for a moment refused reads

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** A cut healed one way for a moment. From the next end of a key, every read got 503.

**Cause.** The first frame had the node check its time, and its sites then waited for an answer that couldn't come.

**Fix.** The node still checks, but its sites go on meanwhile, as after a short pause. They know no less than before.

**Cost.** None.

**Test.** The stories "a cut-off site hears its peers for a moment" and "a site serves throughout a long cut".
