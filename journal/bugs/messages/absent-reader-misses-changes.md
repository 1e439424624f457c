# A reader that is away for long misses changes

**Fixed.** **Found by** a review (a model's) of the journal.

**How it showed.** A shard of a feed kept 256 MiB, for seven days at most. A reader that was further behind got a page with `gap`. It could dump the groups as they were, but the changes in between were gone. [By arithmetic](../../decisions/messages-and-backups/change-feed.md), that took 70 s if all of a full city's writes were of one function. A group with 16 MiB of changes that couldn't reach its shard dropped the next.

**What we took to have no fix.** While no reader takes them, changes gather without end, and disks are finite. So the platform must in the end either drop changes, or refuse the players' writes because a reader is down.

**Fix.** That proof names the fix: let the function choose. [A complete feed](../../decisions/messages-and-backups/complete-feeds.md) refuses writes rather than drop what its named readers lack. Any other reader is stopped at a gap until it accepts it. Retention is a setting, and can be hours at full load (version 8).

**Tests.** `TestANamedReaderMissesNothingAndAnyOtherIsToldWhatItHasMissed` and the stories of `outbox_feedgap_test.go` have replaced the two tests that showed the bug. `TestACompleteFeed` runs real processes.
