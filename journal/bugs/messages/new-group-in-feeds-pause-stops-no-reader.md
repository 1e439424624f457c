# A named reader got no 410 for a group that was first written while its feed was off

**Found by** an independent tester (a model), working on connectors.

**How it showed.** A complete feed was turned off, a new group was written three times, and the feed was turned on. The reader got a copy, and no 410.

**Cause.** A loss was noted only for a group that the feed had followed before.

**Fix.** A copy also stops the reader if the group's last writer had no feed, and an earlier version had named a reader.

**Test.** The story "a group is first written while its complete feed is off".

**Cost.** None.
