# A crash that is long over stops an unused name while two of its nodes are out

**Found by** an independent tester (a model), trying to break [the fix for two old disks](../disks/two-old-folders-lose-newborn.md), which had caused it. It is fixed in part.

**How it shows.** Names are minted for five seats. One of their machines crashes and returns, and `status` is healthy. Later two other seats go out, and an unused name gets `no_quorum` until one is back. So it did if all five had crashed, one was out, and another's process restarted.

**Cause.** A birth seat of a name from before a break needs a survey, and the pass that follows the break can't cover a seat that isn't there yet. The survey does without one voter at most, and only if that had vouched for every other's present run.

**Fix.** An excuse will now do for that word, which mends the second case.

**Open.** The first. With two voters silent, one may be an old disk that led a write which only the other holds. A roll call of each birthplace after a break could rule that out, if the directory also dated its entries. That wasn't built. Undoing the survey would bring back a lost write.

**Rejected on paper.** A roll call misses a write that an old owner has since got back, and that only the two silent voters hold. Bearing every such name elsewhere, as after a lost disk, would be safe. But one regional's restart would then send its metro's spare names through the directory, and refuse them in a cut.

The clients drop spare names within 15 minutes, and a newly minted name is served.

**Test.** The story "a name is minted, the power is cut, and later one of its nodes restarts while another is out". `TestANameFromBeforeAPowerCutBearsTwoOutages` is expected to fail.
