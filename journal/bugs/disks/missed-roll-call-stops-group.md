# A clean stop beside an outage stops a group, if the third voter is slow

**Found by** the outside check (`go run ./audit --seed 951 --parts crowded`), on a machine with five times as much work as cores.

**How it shows.** One of three voters is cut off, and a second is stopped with SIGTERM and started again. Their groups answer `no_quorum` until the first is back: "n-r3 has restarted, and can't vote ... until it hears from [n-r1]". No answer was wrong.

**Cause.** A stopping node waits 1.15 s at most for its fellow voters to answer its roll call. One that is late counts as away, and so can't attest at the next start. The clean farewell also replaces the one that is kept ready for a kill, which needs no roll call.
So the simulator shows the same message after a clean stop, and none after a kill. That the real run went this way is inferred: its nodes were 0.2 to 0.8 s late, and the stop ran out of time.

The check had once failed at this seed with a `no_quorum` beside a majority. That run's record is gone, so it may or may not have been this.

**Fix.** A peer that is still up, and has stored testimony of this run, counts as present whether it answers or not. Any split between present and away is safe once the farewell has fixed it.

**Tried.** Waiting 2 s more for the roll call mended only a voter that is 2 s late. It also gave two owners in the story "two volumes of three go back to a clean stop, and the only node that can tell is slow to be asked". That is a majority of old disks, which no rule makes safe: only the hearing helps there, and it ran out during the longer stops.

Keeping both rolls, and using the one for a kill whenever the watermark is whole, is [unsafe](clean-stops-together-stop-group.md).

**Test.** The story "one of three voters is dead, another is slow, and the third is stopped cleanly".

**Cost.** A voter that goes out during the stop, before there is a verdict on it, is awaited if the machine is then booted.

**What stays.** A late voter that was first met in this run has stored no testimony yet, and still counts as away.
