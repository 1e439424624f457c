# A local write that the owner ran again lost its keys after a freeze

**Found by** an independent tester (a model), checking a record of requests. It was a gap in [the moving of a cut-off site's ends](cut-off-site-falls-behind.md).

**How it showed.** In a cut, one write ran both at a site and at its owner. The site was then frozen with its clocks for 35 s, and took a write that set a key, a counter and a timer of 30 s. Ten seconds later all had ended.

**Cause.** The site moved the ends in the write's effects. But the owner ran the write again at its old time, and threw those effects away.

**Fix.** A write carries the length of its site's leap (version 7), and the owner moves the new ends of a second run by as much. That run finds the site's earlier counter ended if the first added to the next.
It may set an end where the first set none, so every local write that has read now waits for the check of its site's time.

**What we didn't choose.** To move the write's time would run one from before the freeze too late, as a bid after its auction.

**Cost.** Local writes that have read reach the owner and the buddies a poll later, and stay at a site that doubts its time. None of this applies [until an upgrade is finished](rerun-lags-before-upgrade-finish.md).

**Tests.** The stories "the owner runs again a write that a frozen site has dated", "… two counters in turn" and "only the owner's run of a frozen site's write sets an end", each with a mutant.
