# A delete while the feed was off never reached its readers

**Found by** an independent tester (a model), working on the feed.

**How it showed.** A rollback turned a feed off, a group was deleted, and the feed came back. Its replay kept the group's keys, with no gap.

**Cause.** A delete was reported only under a version with a feed, and a deleted group has no later chance.

**Fix.** A delete is reported if any version of the function has had a feed, or the group's header shows that it has been fed. The end of a life span takes the same path.

**Test.** The story "a group is deleted while its function's feed is off".

**Cost.** A function that has once had a feed ships its deletes for good, and a deleted group's replicas wait for that.
