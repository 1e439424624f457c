# Clean stops far apart, or by the second release, stopped a group beside an outage

**Found by** an independent tester (a model), working on upgrades. It is fixed for stops far apart.

**How it showed.** One edge is down. The other nodes run 4a0f031, are stopped with SIGTERM, and start this release. Each group with a voter on that edge gets `no_quorum` until it is back or removed: 12 of 60. After SIGKILL all 60 are served.
The fourth release does the same if a group's two other voters stop over 40 s apart, and neither starts in between.

**Cause.** The voter that stops last has nobody at its roll call, so its farewell names no attester. [The fix for stops together](../disks/clean-stops-together-stop-group.md) counts a peer that has just left as present, but only in farewells that the fourth release writes.

**Fix.** A shutdown record must fix who attests, or two runs from it may each vote beside another peer. It now says when each absent peer stopped cleanly. With a whole watermark, such a peer attests for those that went away before it. Its disk is known from its stored count. The time takes a field that was unused for absent peers, so earlier releases read the record as before.

After a boot the group still waits, since [two old volumes mustn't attest to each other](../disks/old-volumes-outvote-absent-voter.md).

**Tried first.** Letting any absent peer attest for the other absent ones, since only one run can have a whole watermark. That would have covered the second release too. But the story "two machines go back to a clean stop with their memory, and attest to each other" lost an acknowledged write.

**No fix for the second release.** Its record has the same entry for a dead edge as for a peer that has just stopped. A rule that lets either attest lets both. One run from the record then commits beside the first, and another run, from a snapshot, elects an owner beside the second, which lacks that write.

**Tests.** The stories of `outages_standin_test.go`, with their mutants. `TestCleanStopsByTheSecondReleaseBesideAnOutageStopNoGroup` leaves such records, and is expected to fail.

**Cost.** None but the hearing, of 1 to 4 s.
