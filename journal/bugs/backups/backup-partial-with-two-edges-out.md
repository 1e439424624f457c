# Two dead edges made every backup partial

**Found by** an independent tester (a model), working on backups.

**How it showed.** An edge had minted a name, which was never used. It and its neighbour were killed. `backup` exited 1 with `trade/*`, though every group answered.

**Cause.** The name's first seats were those two edges and a regional. Two of three may bear a group, and answer its calls, before any regional hears of it. So their silence left the list in doubt.

**Fix,** in part. A name gets five seats in place of two edges and a regional, if its metro has the edges for that. No two edges are then most of its seats.
Where regionals are far and edges many, the planner chose five already. [More outages](../membership/list-partial-beside-most-first-seats.md) still leave the doubt.

**What was undone.** Smaller metros at first got an edge and two regionals, which [refused calls beside a cut](../membership/minted-group-stops-when-edges-are-cut-off.md). There the bug remains.

**Test.** `TestAListIsWholeBesideAnyTwoEdgesOfFourThatAreOut`.

**Cost.** Two more replicas for a minted group where three would do, until placement moves it.
