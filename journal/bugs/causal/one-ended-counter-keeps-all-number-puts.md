# One ended counter had a long-absent site's puts of numbers kept

**Found by** an independent tester (a model), trying to break [the reserve for older counters](full-retention-loses-renewed-counter.md), which caused it.

**How it showed.** A site put a number under a key that never had a lifetime, and was out for 200,000 writes. A counter ended under another key. The put was kept for an operator, while the session's next write showed.

**Cause.** The group notes only the latest end of the counters that it has let go. So any put of a number might have prolonged one.

**Fix.** The site marks a write whose puts of numbers neither found an end nor gave one, and that is merged. A put that met an end, or a write that must run again, [is still kept](long-absent-sites-writes-await-operator.md).

**Test.** `TestALongAbsentSitesPutIsKeptOnlyIfItMetAnEnd`.

**Cost.** A flag in a local write, under cluster version 7. If a counter began and ended under that very key beyond such a cut, the put counts as if it came after its end. That breaks no promise: the put had seen no end to prolong, it commits after the end, and an end takes all adds.
