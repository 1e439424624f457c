# After an accepted loss, versions fell

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Folders from before a restore were put back on machines that had booted. A group was elected before the cluster knew the time, and its version fell for good. A feed's reader then took its new writes for repeats.

**Cause.** Versions leapt to the cluster's time, which was still that of the copies.

**Fix.** `accept-loss` stores and prints the date at which it ran, and a joiner gets it with the stamp. `LeapTime` is no earlier, and serves elections, recoveries, imports and feeds. The wall clock at each election would let one wrong date raise versions for good, and waiting for the time would stop groups that need none.

**Cost.** The date of the operator's machine must not be behind. Folders that an earlier release's command stamped have no date, and go by the cluster's time. `credentials.json` gains `stamped_at`.

**Test.** The story "old folders are put back after a boot, and a group is elected before the time is known", with a mutant.
