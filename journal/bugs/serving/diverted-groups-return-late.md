# Some groups stayed away after a starved edge was well

**Found by** a maintainer, who put a test's wait back from 75 s to its first 35.

**How it showed.** The edge then owned 3 to 8 of its 10 busiest groups, on each of six seeds.

**Cause.** A group went back with its caller only if it had been *taken* from the edge. The planner had moved the others, as `closer`, and its brakes then kept them away.

**Fix.** A group that the planner moves from an edge which has lately diverted goes back in the same way. One that came by such a return doesn't, so two edges can't hand it to and fro.

**Test.** `TestAStarvedEdgeSendsItsPlayersAndGroupsAwayUntilItIsWell`, in its first form, which fails without the fix.

**Cost.** At most one more handoff for each of those moves.
