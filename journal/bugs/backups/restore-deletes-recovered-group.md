# A restore deleted a recovered group, where it should have emptied it

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group with a life span was newer than the backup, and had been recovered. `restore --overwrite` deleted it for good, as one that an earlier restore had revived.

**Cause.** The directory took any later generation for a revival, and a recovery begins one too.

**Fix.** A revival leaves a mark in the shard, from version 9, and only marked groups are listed as revived.

**Cost.** A group that was revived before version 9 has no mark, so a later restore empties it and doesn't end it again.

**Test.** The story "one group is revived and recovered, and another only recovered", with a mutant.
