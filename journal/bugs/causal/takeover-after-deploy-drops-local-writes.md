# Local writes are dropped if their era began with a takeover

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** The first write by new code took its group over. A site that held just that write was cut off, and answered `local`. The owner then refused the whole sheet, in 20 of 20 groups.

**Cause.** The era was dated one write late, as [a fence was](takeover-write-stops-nothing.md). And a site never asked whether the sheet that it began could fit.

**Fix.** The era takes its Seq from `Draft.Seq`. A site refuses a write whose sheet would not fit, which covers the eras that the last release stored.

**Test.** The story "a site takes writes in an era that began with a takeover", and the owner's assertion.
