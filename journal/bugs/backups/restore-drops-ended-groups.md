# A restore in place lost what ended groups had held

**Found by** an independent tester (a model). No release had it.

**How it showed.** A backup was taken while groups with a life span of 2 s passed items on. Three seconds later, `restore --overwrite` turned their receivers back, left 37 of the 39 groups deleted, and exited 0. Of the transfers, 26 stayed half done.

**Cause.** A restore names a group that has been deleted since, and goes on. That was right while only an operator could delete one. With a [life span](../../decisions/messages-and-backups/life-spans.md), every trade of a backup is soon gone.

| option | verdict |
| --- | --- |
| Bring the group back under its name | Built [later](ended-groups-block-restore-in-place.md). The directory's entry, the tombstones, the horizon and the senders all take a deletion as final, and a minted name fixes its first seats and its birth. A second life would need a number of its own in each. The barrier fences off old calls, but not old votes |
| Bring it back under a new name | Other groups' keys, and the players, hold the old one |
| Deliver only its unsent messages | A stake in escrow is a key and a timer, and no message |
| **Refuse before anything changes** | A fresh cluster takes the whole backup. `--skip-ended` accepts the loss |

**Fix.** The restore looks for the backup's groups among the living, for each function that has ever had a life span in the cluster. An end is stored as a delete, so an operator's delete of such a group stops it too.
If all are listed, it holds them for a minute, which puts off their ends and finds any that has just gone. One that still ends before the restore's own hold, or was out of reach, is named as failed.

**Test.** `TestARestoreDropsNoEndedGroupUnasked`. The tester's run is now refused, and no transfer is half done.

**Cost.** Until groups could be revived, a game with short-lived ones could seldom be restored whole into its own cluster. If only the hold finds an end, the others' messages wait for that minute.
