# The gate lets the last replica of a lost group go

**Found by** an independent tester (a model), on real processes.

**How it showed.** The five edges of 40 groups were given up with `remove --dead --lose-groups`. Before `recover` was run, their backstop's regional started once without its volume. It was let in at once, which retired its sound disk, and `recover` then found no replica of any group. A `remove --dead` with no other flag did the same.

**Cause.** [The gate](../../decisions/old-disks/one-gate.md) counted only the groups that a disk would take *below* a majority. It was written before a group without one could be recovered. A drain already refused such a node.

**Fix.** It counts every group that has a replica on the disk, and no majority without it. So the node waits until its volume is back, or the operator gives the disk up.

**Not chosen.** Counting only a group's last replica. Any of those that are left may be the only one with the latest writes.

**What is left.** Until the edges are given up, the gate takes them for sound, and lets the backstop go. `status --can-lose` leaves lost groups out, or one of them would stop every rolling restart.

**Test.** The story "a lost group's backstop starts without its volume".
