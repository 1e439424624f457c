# One write of megabytes holds up its nodes

**Open**, but for the false verdicts.

**How it shows.** One caller writes 7 values of 1 MB, or 7,000 of 1 KB, or 50,000 of 10 bytes. The owner and each follower take one turn over it, and other groups' calls there wait for 0.1 to 0.3 s.
With six nodes on three cores, nine such writes also brought 33 false verdicts.

**Cause.** A crash keeps each turn whole or not at all, and that is what makes a write atomic on a disk. So it can't be a [chore](../../decisions/overload/chores.md).
For 7 MB no one step is most of the time: the store's buffers take about a quarter, sockets and TLS a sixth, the history a sixteenth, and a dozen other copies and lookups the rest.

**The verdicts are mended.** A node first tells its peers how long it may be silent: a few times what the work should take, and a second at most.
An owner does so when a worker's outcome is large, and applies it in the next turn. Any node does so on a frame of over 300 KB. The same nine writes then brought no verdict.
A real failure within that time is found as much later. The warning needs cluster version 6.
Beats from another thread would need no estimate, but would also hide a loop that is stuck.

**What else was tried.** With small keys about a quarter of the time went on walking a cache page from its start for each key. A search now goes on from the last, and a put in order takes 61 ns in place of 370 (`BenchmarkPutsInOrder`).
A whole fix would stage a write's changes over many turns, at the owner and the followers, and install them in the last, as an import does. It was not built.

**Tests.** `TestAWriteOfMegabytesBringsNoVerdict`. `TestAWriteOfMegabytesKeepsNoOtherCallWaiting` is expected to fail.
