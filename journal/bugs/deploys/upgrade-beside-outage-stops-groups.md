# Clean stops far apart, or by the second release, stop a group beside an outage

**Found by** an independent tester (a model), working on upgrades. It is open.

**How it shows.** One edge is down. The other nodes run 4a0f031, are stopped with SIGTERM, and start this release. Each group with a voter on that edge gets `no_quorum` until it is back or removed: 12 of 60. After SIGKILL all 60 are served.
This release does the same if a group's two other voters stop over 40 s apart, and neither starts in between.

**Cause.** The voter that stops last has nobody at its roll call, so its farewell names no attester. [The fix for stops together](../disks/clean-stops-together-stop-group.md) counts a peer that has just left as present, but only in farewells that this release writes.

**Tried, on paper.** A farewell must fix who attests, or two runs from it may each vote beside another peer.

- Reading the second release's farewell another way can't work: it has the same entry for the dead edge as for a peer that had just stopped, and names the disk of neither.
- With a whole watermark, an absent peer might attest where no present ones make a majority, since a copy of that farewell can't vote there at all. But a group's voters change, and attesters are judged by disks that this farewell doesn't name. That has no proof, and a mistake would lose a write.
- Without the 40 s, a node that was stopped for good would be awaited after each boot of its fellows.

**What avoids it.** The upgrade steps now say to end the nodes with SIGKILL if one is out. A node with [`--trust-disk`](../../decisions/outages/trusted-disks.md) leaves the same farewell at a clean stop as at a kill, and is spared.

**Test.** `TestTwoCleanStopsAMinuteApartBesideAnOutageStopNoGroup`, expected to fail.
