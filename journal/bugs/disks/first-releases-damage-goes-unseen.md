# Damage from before the upgrade from the first release goes unseen

**Open.** **Found by** a review (by a model) of what the manual doesn't promise. No real disk has shown it.

**How it shows.** A store of the first release loses a key, in a way that its files' own checksums don't show. After the upgrade that replica counts as sound, so two voters hold different states at one position, and the owner's is served.

**Cause.** That release stored no [checksum](../../decisions/old-disks/checksums.md) of a replica. It gets one from whatever it holds at its first load.

**Why it is open.** The voters could compare their first sums, and outvote the one that differs. That has not been built. It would change how every replica is loaded, for one upgrade, and would decide nothing among voters at different positions.

**Test.** `TestAReplicaThatLostAKeyUnderTheFirstReleaseIsNotServed` is expected to fail.
