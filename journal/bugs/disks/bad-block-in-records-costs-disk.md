# A bad block among a node's own records costs its whole disk

**Found by** the developer who mended [bad blocks among replicas' keys](bad-block-amid-repair-loses-all-groups.md).

**How it shows.** A block that holds voters' records, or others of the node's own, goes bad. The node sets its store aside. If another disk of its groups of three is being replaced just then, those groups are lost. A start reads all voters' records, so for those it takes rot in a node that is running.

**Cause.** Those records hold promises. The node can't even list the groups whose records were in the block, so it could bring a first voter into being twice, or call a minted name unused.

**To try.** Cut the block out, and keep its range of names as a tombstone. Let the node vote in its other groups until `Repairer.StrandedWithout` finds that none needs it, and only then give up the disk. That wasn't built. The node would also have to keep silent at roll calls, and a regional, whose groups always have some edge out, might never find that none needs it.

**Test.** `TestABadBlockAmongTheRecordsCostsNoStore` is expected to fail.
