# A reader that is away for long misses changes

**Open,** with no fix. **Found by** a review (a model's) of the journal.

**How it shows.** A shard of a feed keeps 256 MiB, for seven days at most. A reader that is further behind gets a page with `gap`. It can dump the groups as they are, but the changes in between are gone. [By arithmetic](../../decisions/messages-and-backups/change-feed.md), that takes 70 s if all of a full city's writes are of one function, and 12 minutes at a tenth of that.

**Why there is no fix.** While no reader takes them, changes gather without end, and disks are finite. So a shard must in the end either drop the oldest or stop taking new ones. The second fills the groups' backlogs, which leaves the same choice there: drop changes, or refuse the players' writes because a reader is down. A larger shard only puts that off, and is slower to repair.

**Test.** `TestAReaderThatWasAwayGetsEveryChange` is expected to fail. It also demands that the loss is marked. `TestAFeedThatWasOutOfReachGetsEveryChange` is expected to fail too: there a cut fills a group's backlog of 16 MiB.
