# An import that broke off left its parts in the group for good

**Found by** an independent tester (a model), reading [the change to refused imports](failed-import-creates-group.md).

**How it showed.** It was read, and then shown in a test. After a fault between two parts, the staged ones stayed on every replica, and went along with each move. No limit counted them.

**Cause.** Only the group's next import dropped them.

**Fix.** Each part sets a time ten minutes ahead in the group's index of what is due. If no other has come by then, the owner drops them.

**Test.** `TestTheStagedPartsOfAnImportThatBrokeOffAreDropped`.

**Cost.** An import that stalls for ten minutes among the nodes fails, and changes nothing. Parts that an earlier release left still wait for the next import.

## A first call that reads, or fails, creates its group

That is as documented: "the first call creates the group", and a call that gets 404 creates nothing. It counts towards the player's `groups_per_hour`, and `list` must give a group that has answered any call. Nothing was changed.
