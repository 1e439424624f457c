# Two groups that were full of messages for each other never drained

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** Two groups sent each other offers of 4 KB through a cut of 12 s, and each offer is answered. A minute after the cut, none had run.

**Cause.** Each run would have added its answer to a group that was full of unsent messages, and was refused.

**Fix.** A message's run is judged without the group's mail, which has a bound of its own. [Room for owed work](../../decisions/messages-and-backups/room-for-owed-work.md) has the rules.

**Test.** The stories "each group of a ring is full of messages that make more" and "groups send through a hub to one that takes nothing for a while", and `TestAGroupsOverheadIsAllButItsValuesAndTimers`. At first the ring's messages grew by a few bytes, and a plain bound passed too. Now they grow by a tenth.

**Cost.** A group may hold more than 8 MiB while its mail drains.
