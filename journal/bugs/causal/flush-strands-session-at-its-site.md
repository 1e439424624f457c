# After `$flush`, a site that is cut off refuses its own session

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A session flushed at its site while others wrote, and the site was cut off within 0.4 s. All its calls got `session_behind` until the cut ended.

**Cause.** A flush gave out a token for the owner's newest state, but brought that state to no copy. It went round the code by which an entry finishes other calls.

**Fix.** A flush, and the question about a refused repeat, end as any call does (`Lane.askOwner`), and the owner updates the entry's copy first. A flush also needs a causal read's freshness, and says `session_lost` if the group of its sheet has been deleted.

**Test.** The stories "a site is cut off just after a flush", with its mutant, and "a flush finds that its sheet's group has been deleted".

**Cost.** A flush over plain HTTP makes a copy at its node, and waits for it, as other calls do.
