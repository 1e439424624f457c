# An edge that was removed in good order counted as a lost disk

**Found by** an independent tester (a model), trying to break [the fix for lost newborn groups](newborn-minted-group-begins-again.md), which had caused it.

**How it showed.** Names were minted for two edges and a regional. One edge died, the other was drained and removed, and the first was given up. The unused names were then refused for good, though only one disk had been lost.

**Cause.** The birthplace couldn't be dropped while the dead edge was silent. Nothing recorded that the other had been empty, so both counted as lost.

**Fix.** A draining node that a birthplace still names records in the root that it is empty, before its drain ends. Its disk then counts as surviving.

**Test.** The story "one of a name's edges dies, others are drained and removed, and it is then given up".

**Cost.** One small setting for each such node.

A regional always records it. The same tester suspected that one which was drained and switched off would hold up the next regional's drain, and the story "a regional is drained of the root while another is drained and switched off" showed that it did.
