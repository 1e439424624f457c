# Two starts without volumes, or two plain removals, lose groups whose disks are sound

**Found by** an independent tester (a model), on real processes.

**How it shows.** Two edges start once on empty folders, and then on their own volumes again. All 40 of the groups that they shared never answer again. Two removals over HTTP with no flag do the same.

**Cause.** Only `remove --dead` counted the groups that need a disk. A join with a new disk, a plain removal and `revoke` retired it unchecked.

**Fix.** [One gate](../../decisions/old-disks/one-gate.md) for all.

Its stories found a second fault. An empty store moved the machine's watermark, so two regionals that got their volumes back took those for old copies, and stopped the root. A store now leaves the watermark alone until it has joined.

**Tests.** The stories in `disks_gate_test.go`, the seeds with slips, and `TestGroupsThatLoseTheirMajorityAreHeldBackAndThenRecovered`.
