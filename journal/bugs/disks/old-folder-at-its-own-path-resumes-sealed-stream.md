# An old folder went on with a sealed stream, and lost local writes

**Found by** an independent tester (a model), trying to break [a fix for sites that restart while cut off](../causal/causal-limits.md), which had caused it.

**How it showed.** A node was stopped in a cut, and ran from a copy of its folder at another path. In a later cut it was started from the first folder. It answered `Saved: local`, and that write was lost.

**Cause.** The site took a whole watermark as proof that no other run had ended its stream. But a run at another path, or on another machine, leaves that watermark standing. A voter has peers that attest; a cut-off site has none.

**Fix.** That change was undone before any release. Such a site refuses writes until it is back.

**Test.** `TestASiteThatRestartsWhileCutOffTakesLocalWrites` shows the refusal. The tester's script on real processes was run again.
