# A frozen copy passed its bound for a caller with a slow clock

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** An edge missed 8 s on both its clocks. A caller whose clock was 10 s slow then read a value that had been replaced 8 s before.

**Cause.** Any time on a read counted as a witness, however old.

**Fix.** A time that is over a second behind the node's counts as none, so a quorum confirms the read.

**Test.** The story "a frozen copy is read by a caller whose clock lags", with its mutant. The story of the slewed clock had a caller with a very old time, which no copy answers now. Its caller's clock is now slewed too.

**Cost.** Such a caller's bounded reads cost what strict ones do. [A lag that equals the freeze](lagging-caller-hides-a-freeze.md) still hides it.
