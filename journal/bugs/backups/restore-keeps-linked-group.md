# A restore missed a link through a deleted group

**Found by** an independent tester (a model), working on backups.

**How it showed.** A gem went from an inventory through a lot, since deleted, to a vault of a newer function. After `restore --overwrite` both held it.

**Cause.** Links were read from one side only, and only from living groups.

**Fix.** `links` takes either side's count for a link, and reads deleted groups' remains. A group that is linked only through one that failed is named, and left as it is.

**Test.** `TestARestoreFollowsLinksThroughDeletedGroupsAndAfterAFailure` in `e2e`.

**Cost.** A list of the other functions' deleted groups.
