# A cut-off site refuses a caller whose clock is fast

**Open.** Found by an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it shows.** A caller's time is over 2 s ahead of a cut-off causal site's. Its calls that need the time get 503 until the cut ends, while others' local writes are saved.

**Cause.** To the site, such a caller looks just like a freeze of its own clocks. The gate (`invoke/time.go`) wants a poll to rule that out, and no peer can answer.

**Fix to try.** Go on if another caller has just matched the site's time. To let every such call through would widen [a loss](cut-off-site-falls-behind.md): a site that was really frozen would store ends that are too early.

**Test.** The script in `known-issues/cut-off-site-refuses-fast-caller` is expected to fail.
