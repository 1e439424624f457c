# A local key that was put by a slow clock was never seen

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** The cluster's time was a minute ahead of right clocks. A put for 30 s over HTTP was saved, and the next read lacked it.

**Cause.** Its lifetime ran from its ID's date, however old.

**Fix.** The lifetime of a put with no order begins at most 2 s before the cluster's time. Ordered puts come from clients, which date their IDs by that time. See [the decision](../../decisions/time/dates-of-two-scales.md).

**Cost.** A put that is delayed now lasts from its run, as a plain key does. One of at most 15 minutes still ends within 15 minutes of its ID.

**Test.** The story "a local key keeps its length though its caller's clock is slow", and the local key in the seeds with wrong clocks.
