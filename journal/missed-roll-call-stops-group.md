# A clean stop beside an outage stops a group, if the third voter is slow

**Found by** the outside check (`go run ./audit --seed 951 --parts crowded`), on a machine with five times as much work as cores.

**How it shows.** One of three voters is cut off, and a second is stopped with SIGTERM and started again. Their groups answer `no_quorum` until the first is back: "n-r3 has restarted, and can't vote ... until it hears from [n-r1]". No answer was wrong.

**Cause.** A stopping node waits 1.15 s at most for its fellow voters to answer its roll call. One that is late counts as away, and so can't attest at the next start. The clean farewell also replaces the one that is kept ready for a kill, which needs no roll call.
So the simulator shows the same message after a clean stop, and none after a kill. That the real run went this way is inferred: its nodes were 0.2 to 0.8 s late, and the stop ran out of time.

The check had once failed at this seed with a `no_quorum` beside a majority. That run's record is gone, so it may or may not have been this.

**Tried.** Waiting 2 s more for the roll call mended the case of a voter that is 2 s late. But the story "two volumes of three go back to a clean stop, and the only node that can tell is slow to be asked" then had two owners, probably since the hearing ran out during the longer stops. So we took it out.

**Open.** A farewell could keep both rolls, and use the one for a kill whenever the watermark is whole. That changes the rules for old disks, and wasn't tried.

**Test.** `TestACleanStopCostsNoMoreThanAKill`, expected to fail. The story "one of three voters is dead, another is slow, and the third is killed" is its control.
