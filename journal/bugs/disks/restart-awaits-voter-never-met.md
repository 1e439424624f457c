# A restarted node awaited an absent voter that it had never met

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** A name was minted for two edges and a regional. One edge died, the regionals restarted cleanly, and the name's first call got `no_quorum`.

**Cause.** A farewell excuses only peers that it names, and the regional had never shared a group with that edge.

**Fix.** When a node records a set of first seats, it has them meet. A chosen name's seats are picked from nodes that are up.

**Test.** The story "a name is minted for strangers, one goes out, and another restarts".

**Dropped as unsafe.** Excusing every peer that the farewell doesn't name. A copy from before a group's birth would excuse its owner, and serve it empty. [A later fix](clean-restart-awaits-new-voter.md) excuses those for which that is safe.
