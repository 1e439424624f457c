# A feed kept an overdue group alive for as long as it was written

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A group with a feed was 334 s overdue, so it should have ended after 84 s. It still took writes when the script gave up.

**Cause.** Every 75 s the feeder works the group's wake out afresh, which dropped the reprieve. The write then began a new one, so a reprieve of over 75 s never ran out.

**Fix.** A write to an overdue group keeps the wake that the group had before it.

**Test.** The simulator's story "a group with a feed is written all through a long reprieve", which failed without the fix.

**Cost.** None.
