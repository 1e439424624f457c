# Undoing a bad deploy erased items that the warehouse had missed

**Found by** an independent tester (a model), following [the recipe](../../../docs/guide/feed.md#undo-a-bad-deploy) with PostgreSQL.

**How it showed.** A player got a sword while `stream.js` was off, and the feed then dropped its oldest changes. After a bad deploy, `put-back.js` said "is put back", and the sword was gone.
It said the same of a satchel of over 256 KiB, and didn't bring back an item that the bad version had deleted before the feed had copied it.

**Cause.** A patch replaces all of a group's keys, and the script took them from the warehouse. `if_version` shows only that the warehouse has the last write.

**Fix.** It names, and leaves alone, a player whose versions have a hole since their last reset, or whose copy was unfinished at the first bad write.

**Not chosen.** Taking the other keys from the group would spare the sword, but could still give a spoilt key too old a value.

**Test.** Flo and Gus in `examples/lanternfield/test/warehouse.test.ts`.
