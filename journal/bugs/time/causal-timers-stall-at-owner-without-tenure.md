# A causal group's timers stalled at an edge that had lost only its links to the regionals

**Found by** an independent tester (a model), working on the fixes to access and messages.

**How it showed.** Five minutes into such a cut, the timers of the edge's uncalled causal groups waited for it to heal. Strict groups' fired 4 s late.

**Cause.** An owner whose [tenure](../../decisions/old-disks/a-lease-for-recoveries.md) has ended runs no timer. But it went on putting the group's wake off, and served every op of a causal group that isn't a write. So the other voters found it well, and none took over.

**Fix.** It does no due work, and serves only such a group's reads and flushes.

**Test.** The story "a causal group's timer is due at an owner whose tenure has ended".
