# A cut-off site refused a caller whose clock was fast

**Fixed up to 10 s, with no fix beyond.** Found by an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it showed.** A caller's time was 3 s ahead of a cut-off causal site's. Its calls that needed the time got 503 until the cut ended, while others' local writes were saved.

**Cause.** To the site, such a caller looks just like a freeze of its own clocks. The gate (`invoke/time.go`) wanted a poll to rule that out, and no peer could answer.

**Fix.** The site serves a caller that is up to 10 s ahead, by its own time. If that proves to have lagged, it [moves the ends that it has set](cut-off-site-falls-behind.md).
A cut-off site can lag by 10 s with no freeze, when the cluster follows its clocks, so this adds no risk of a new size. Beyond that, the refusal names the caller's time.

**Why the rest has no fix.** Take two runs. In one, a caller's clock is an hour fast. In the other it is right, and the cut-off site was frozen for an hour just before the call. The site has received the same in both, so it answers both alike.
If it serves the call, then in the second run the function gets a `Now` that is an hour old, and may store or return a deadline that has passed. Nothing can take that back. To run at the caller's time would let any player choose `Now`.
The clients stamp calls with the cluster's time, so a device's date doesn't bring this on.

**Tests.** The story "a caller whose clock is fast calls a cut-off site", with its mutant. `TestACutOffSiteServesACallerThatIsAMinuteAhead` is expected to fail.
