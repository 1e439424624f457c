# Idle replicas could rot one after another

**Found by** the project's own analysis of [damaged stores](../../decisions/old-disks/damaged-stores.md).

**How it showed.** In the simulator, two replicas of an idle group were spoilt a day apart while `status` stayed healthy. After the next restart the group had no quorum.

**Cause.** A replica was checked once in a run. Nothing read it after that, so the store's own checksums had no chance to fail.

**Fix.** Twelve hours after its start, and after each such round, a node reads all its replicas beside its turns, and checks any that doesn't add up.

**Test.** The story "an idle group's replicas rot, days apart".

**Cost.** Up to 128 replicas or 2 MiB a second during a round: about an hour for half a million small ones.

**What stays.** Two disks of three that rot within one round are a majority lost.
