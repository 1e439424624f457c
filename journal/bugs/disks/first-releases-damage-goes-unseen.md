# Damage from before the upgrade from the first release goes unseen

**Open.** **Found by** a review (by a model) of what the manual doesn't promise. No real disk has shown it.

**How it shows.** A store of the first release loses a key, in a way that its files' own checksums don't show. After the upgrade that replica counts as sound, so two voters hold different states at one position, and the owner's is served.

**Cause.** That release stored no [checksum](../../decisions/old-disks/checksums.md) of a replica. It gets one from whatever it holds at its first load.

**Why it is open.** The voters could compare their first sums, and outvote the one that differs. That has not been built. It would change how every replica is loaded, for one upgrade, and would decide nothing among voters at different positions.

**Tried.** `Replica.judge` compared the size of values, letters and timers with `Header.Bytes`, and quarantined a replica that differed. In 300 seeds of the first release's simulator the two agreed at the owner's writes. Sound disks of every format still opened, and the test's damage was found. But the simulator then ended the test, since it takes that disk for sound, so the repair was not seen. The check is unfinished and left out: it was run on no real folder, a wrong count would stop a sound group, and it misses damage that keeps the size.

**Test.** `TestAReplicaThatLostAKeyUnderTheFirstReleaseIsNotServed` is expected to fail.
