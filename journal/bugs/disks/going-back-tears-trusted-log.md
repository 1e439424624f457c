# After going back to the fourth release, a trusted disk's sound log was taken for torn

**Found by** an independent tester (a model), working on the operator's tools. [Our fix for zeroed log ends](trusted-disk-votes-with-zeroed-log-end.md) had caused it.

**How it showed.** A node with `--trust-disk` was upgraded, went back, and ran there for a while. Upgraded again by a stop and a boot, it said that its log was torn, and couldn't vote beside a voter that was out.

**Cause.** The note that the log is blank past its end had a key of its own. The old release left that in place, and blanked nothing.

**Fix.** The note is now a last byte of the mark that each layer is committed with. The old release writes its marks without it.

**The same mistake elsewhere.** A torn record changed the store's birth for good, by a number that the old release didn't know. So each later change of release made the folder seem a copy. The store now just deletes the node's note of its birth, once.

**Test.** `TestAnEarlierReleaseIsUpgradedAndComesBackWithNothingLost`.

**Cost.** None.
