# Edges that were cut off with a group's majority refused its local writes after five minutes

**Found by** an independent tester (a model), working on the fixes to access and messages.

**How it showed.** Three edges were cut off together with a causal group's owner and quorum. From the sixth minute every write got 503, portable ones too.

**Cause.** An owner whose [tenure](../../decisions/old-disks/a-lease-for-recoveries.md) had ended refused writes, but still renewed its sites. So they went on forwarding to it.

**Fix.** It refuses renewals too, and its sites then take writes alone.

**Test.** The story "edges that hold a group's majority are cut off for longer than their tenure".
