# Damage from before the upgrade from the first release goes unseen

**Found by** a review (by a model) of what the manual doesn't promise. No real disk has shown it.

**How it shows.** A store of the first release loses a key, in a way that its files' own checksums don't show. After the upgrade that replica counts as sound, so two voters hold different states at one position, and the owner's is served.

**Cause.** That release stored no [checksum](../../decisions/old-disks/checksums.md) of a replica. It gets one from whatever it holds at its first load.

**Fix.** A first sum is provisional until most voters have the same at the same write. [The rules](../../../docs/internals/old-disks.md#a-first-checksum) also cover voters that stopped at different writes, where nothing can be compared: the latest stands, and `status` names it. A replica that an earlier release has already summed is beyond help.

The inquiry of a damaged replica was not reused. Its answer has no sum if the voter is sound, so the third voter of every group, which asks after the other two have agreed, would have been emptied and copied again.

A first version also emptied a replica that was ahead of most voters, since what most lack can't have committed. The seeds showed that to be wrong: one of those may be an old disk, or have been emptied itself. They also showed that the root waited for ever for a regional with an empty disk, which now answers that it holds nothing.

**Tried.** `Replica.judge` compared the size of values, letters and timers with `Header.Bytes`, and quarantined a replica that differed. In 300 seeds of the first release's simulator the two agreed at the owner's writes. Sound disks of every format still opened, and the test's damage was found. But the simulator then ended the test, since it takes that disk for sound, so the repair was not seen. The check is unfinished and left out: it was run on no real folder, a wrong count would stop a sound group, and it misses damage that keeps the size.

**Tests.** `TestAReplicaThatLostAKeyUnderTheFirstReleaseIsNotServed`, on disks that the first release wrote; three stories; and the fault "lose checksums" in the seeds with slips.
