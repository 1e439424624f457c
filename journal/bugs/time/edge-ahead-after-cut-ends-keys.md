# An edge that came back ahead ended keys, and a group's time then fell

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** All dates were put back by 9 s during an edge's cut of 75 s. A key of 6 s ended as soon as its group moved there, and the group's `Now` fell by 8.6 s when it moved on.

**Cause.** The edge served while it slowed down. The next owner found that no two nodes kept the group's time, and took that for leave to go back.

**Fix.** A node polls after a long isolation, and is in doubt while it is ahead; its time stands still meanwhile. A group goes back only after an accepted jump ([the rule for dates](../../decisions/time/a-time-that-others-bear-out.md)).

**Tests.** The stories "a key moves to a node that is ahead after a cut", "a regional and most edges are ahead after a cut" and "a group has seen a time that no node keeps any more", with their mutants.

**Cost.** Such a node refuses the calls that need the time for about as long as it is ahead. Before version 7 a header names no era, and a group still goes back if no node keeps its time.
