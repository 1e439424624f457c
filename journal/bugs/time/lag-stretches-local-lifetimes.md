# After a power cut, a local key outlived its lifetime by the lag

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** A key that was put for 5 s lasted 66, after a power cut of a minute.

**Cause.** Its lifetime ran from its ID's date, by a right clock, and its end was compared with the cluster's time, which lagged.

**Fix.** While the time lags, a lifetime begins at most 2 s after the cluster's time. Two runs of one put may then differ, so the earlier end stands, in a second run and in a merge. See [the decision](../../decisions/time/dates-of-two-scales.md).

**Cost.** Such a key lasts 2 s too long. A cut-off site that doubts the time, or ran through the power cut, [was fixed later](cut-off-site-stretches-local-lifetimes.md).

**Test.** The stories "a local key keeps its length while the time lags" and "a put runs at a site and later at the owner", and the local key in the seeds with wrong clocks.
