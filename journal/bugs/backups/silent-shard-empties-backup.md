# One silent shard left a partial backup empty

**Found by** an independent tester (a model), working on backups. It showed beside [another bug](partial-restore-empties-old-groups.md).

**How it showed.** Two of six regionals were out. The partial backup had none of 200 groups, though most could be read.

**Cause.** A list ends at the first shard that doesn't answer, and drops that page.

**Fix.** A backup that has given up on a whole list makes one more, from the cursor `partial`, which leaves out silent shards. The function is still named as failed.

**Test.** `TestABackupSavesWhatTheRestOfTheDirectoryLists` in `e2e`, and `TestOnlyAPartialListGoesOnPastASilentShard`.

**Cost.** Up to half a minute more for each list that fails.
