# `status --wait` passed before a restarted node had read its replicas

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** A bit flipped while r2 was stopped. A second after its start the cluster passed for healthy, r3's disk was replaced, and most groups were lost.

**Cause.** Status counted replicas that had failed their check, but not those that had yet to be checked.

**Fix.** A node says `unchecked` until its first scrub, and every check that this began, is over. A plain `status` is not healthy until then. `--restarted` ignores it, since a restart gives up no disk.

The first scrub read 128 KiB in a tick, and an idle node seldom ticks: the tester saw 65 s for 150 MB. A gate that slow would not be used. So it is now the ordinary scrub, which reads beside the turns, with a tick's pause between slices, and none at an idle node.

**Tests.** `TestUncheckedReplicasHoldUpAChangeOfDisksButNoRestart`, and the story "a node is unchecked until it has found the damage that it started with".

**Cost.** By arithmetic, a busy node reads up to 40 MB or 2,500 replicas a second after a start, and `status --wait` takes 200 s longer for 500,000.
