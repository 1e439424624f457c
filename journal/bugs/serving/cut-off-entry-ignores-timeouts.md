# A cut-off entry ignored timeouts

**Found by** an independent tester (a model), working on limits.

**How it showed.** After 36,000 writes to a group that was out of reach, a read of the edge's own causal site, with a timeout of 0.5 s, got 504 after 27 s.

**Cause.** Calls that could not end held every place, and the intake then started nothing, even calls that need no peer. It looks only at the deadline of a lane's first call.

**Fix.** A place is taken only when a call is passed on to its owner, and a call that finds none gets 429 at once. The last quarter of the places is kept for groups that hold few, and the last half for players that hold few (`intake.Pool`). Since the lanes no longer stand still, they need no heap of deadlines.

**Test.** `TestACutOffSiteReadsWhileItsPlacesAreTaken`, `TestCallsToAGroupThatIsOutLeavePlacesForOthers` and `TestAPoolKeepsRoomForThoseWhoHoldLittle`.

**Cost.** A burst past the places is refused, where it once queued. Each call that is passed on hashes its group's and its player's names.
