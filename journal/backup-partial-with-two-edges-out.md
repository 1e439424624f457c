# Two dead edges made every backup partial

**Found by** an independent tester (a model), working on backups.

**How it showed.** An edge had minted a name, which was never used. It and its neighbour were killed. `backup` exited 1 with `trade/*`, though every group answered.

**Cause.** The name's first seats were those two edges and a regional. Two of three may bear a group, and answer its calls, before any regional hears of it. So their silence left the list in doubt.

**Fix.** Names are no longer minted for two edges and a regional, if the cluster has any other set. They get five seats, or an edge and two regionals. No two edges are then most of a name's seats.
Where regionals are far and edges many, the planner chose five already. [More outages](list-partial-beside-most-first-seats.md) still leave the doubt.

**Test.** `TestAListIsWholeBesideAnyTwoEdgesThatAreOut`.

**Cost.** Where a metro has too few edges for five seats, a minted group's writes wait for a regional until placement moves it, and stop if its edge is cut off from the regionals. Sets that earlier releases recorded last for up to two hours after the upgrade.
