# A ring of groups whose messages multiply jams

**Open,** with no fix. **Found by** a developer (a model), while making [room for owed work](../../decisions/messages-and-backups/room-for-owed-work.md).

**How it shows.** In the simulator, a group sends itself two messages of 1 MiB for each that it takes, for six generations. At 32 MiB every run fails. Nothing is lost, and `tagalong failed` gives the cause.

**Why there is no fix.** Messages between two groups run in the order sent, and each is stored from its sending until its run. So all of a generation are stored before the first of the next runs, and each generation is twice the last. Whatever the limit, a few more generations pass it. With none, one function could fill its voters' disks. The only other course is to drop messages.

**What was mended.** The way out is a deploy that sends less, and that could fail too. The causes of the failures had taken the last of the room, so even a run that only passed its message on was refused. Now only a run that sends several messages, or a larger one, stops at 32 MiB. Others may go to 40.

**Test.** `TestARingThatHasBredToItsLimitDrainsOnceItsMessagesAreOnlyPassedOn`. Its check that the ring drains with no deploy is expected to fail. A first version passed without the mend: the last run that fits leaves room for one message, which a cause takes only if the sizes are close.
