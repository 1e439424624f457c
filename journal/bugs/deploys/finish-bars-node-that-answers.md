# `upgrade finish` barred a node that answered, and didn't name it

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** An edge went back to the old release while it was cut from the regionals. `finish` at its neighbour exited 0, and the edge was barred.

**Cause.** A node's release was read from the catalog, which it can renew only through the root.

**Fix.** A status now has the running program's range of versions, which comes before the catalog's. A status without one is from a release that lacks version 7.

**Test.** `TestAnUpgradeIsFinishedOnlyByWhatTheNodesSay`.

**Cost.** None. Nothing can show that a node has gone back while it answers nobody.
