# A group that was deleted before its owner had heard of a new feed was never reported

**Found by** a developer (a model), while fixing [the writes of such a cut](complete-feed-misses-writes-after-its-deploy.md).

**How it showed.** In the simulator, most of a group's voters were cut off with a regional. A deploy gave the function its first feed, and named a reader. The group was written in the cut, and an operator deleted it there. The reader got nothing of it, and no 410.

**Cause.** A reader is stopped by the copy that such a group makes later, and a group that has ended makes none.

**Fix.** A delete first reads the root, as the end of a life span does. The owner then waits until its own catalog is as late.

**Test.** The story "a group is written and deleted in a cut, with a regional, after the deploy that makes its feed complete".

**Cost.** One read of the root, which deletes at the same moment share. No group can be deleted while the root is out.
