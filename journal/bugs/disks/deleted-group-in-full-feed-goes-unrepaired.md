# A deleted group that waits for its feed is never repaired

**Found by** an independent tester (a model), trying to break complete feeds. It is fixed.

**How it shows.** A group is deleted while its complete feed is full, so its voters stay until the reader is back. Meanwhile no lost voter is replaced, and `remove` waits for good. Replacing its three disks in turn lost 11 of 14 saved changes and the delete, and the reader got no 410.

**Cause.** Placement passed over deleted groups, since they used to last only a moment.

**Fix.** A deleted group that still has a backlog is placed like any other when a repair wakes it. It tells the directory of its new voters as a living group would, and of its end only once the feed has its changes.

**Test.** The story "a group is deleted while its complete feed is full, and its disks are replaced in turn".
