# A call waited out its timeout at an entry that had since found its group

**Found by** an independent tester (a model), working on the core.

**How it showed.** A cut took the owners of new groups, and the directory. At far entries one write in eight timed out after 20 s, though a second write there succeeded.

**Cause.** A call that began with no route asked its neighbours once, and then only the directory.

**Fix.** At each retry such a call reads the node's routes and its table of owners again. After a second it also [asks the regionals](../disks/held-disk-stops-a-shard.md).

**Test.** The story "an entry hears of a group while a call to it waits for the directory".

**Cost.** None for a call that has a route.
