# After a clean removal beside an outage, `status` says that a group is under strength

**Found by** an independent tester (a model), working on drains. It is open.

**How it shows.** Names have been minted, one of their edges is out, and another is drained and removed. `status` reports one group under strength until the first is back, so a rolling restart can't pass its check. No group is at risk.

**Cause,** by reading. A set of first seats with a retired disk must be given up, and that needs an answer from each of its other seats.

**Open.** No fix was tried. A drained disk hides nothing, so a quorum of the seats might do.

**Test.** `TestACleanRemovalBesideAnOutageLeavesNoNodeUnderStrength`, expected to fail.
