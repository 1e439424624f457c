# Clean stops far apart, or by the second release, stopped a group beside an outage

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** One edge is down. The other nodes run 4a0f031, are stopped with SIGTERM, and start this release. Each group with a voter on that edge gets `no_quorum` until it is back or removed: 12 of 60. After SIGKILL all 60 are served.
The fourth release does the same if a group's two other voters stop over 40 s apart, and neither starts in between.

**Cause.** The voter that stops last has nobody at its roll call, so its farewell names no attester. [The fix for stops together](../disks/clean-stops-together-stop-group.md) counts a peer that has just left as present, but only in farewells that the fourth release writes.

**Fix.** A shutdown record must fix who attests, or two runs from it may each vote beside another peer. But only one of those runs can have a whole watermark. That one may take a peer that was away as an attester, so long as it excuses none that was present. The other run has needed all who were present, and if those make no majority, every voter. So one good disk has seen both.
The attester's disk is known from its stored count, so the record's format is as it was, and an earlier release's will do. That wasn't tried with the second release's program.

After a boot the group still waits, since [two old volumes mustn't attest to each other](../disks/old-volumes-outvote-absent-voter.md).

**Tests.** The stories of `outages_standin_test.go`. With the limit left out, as a mutant, two writes get one version.

**Cost.** None but the hearing, of 1 to 4 s.
