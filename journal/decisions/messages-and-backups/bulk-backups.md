# Backups in bulk

## The problem

A backup and a restore made one request for each group, 64 at a time: hours for 20 million groups. Two more faults showed only once that was mended.

| fault | cause | now |
| --- | --- | --- |
| A list gave 1,000 names for every 64 shards that it read | Its cursor could stand in only one shard, so a page ended at the first that had more | Names are spread evenly, so one name is the cursor of all 64. Their pages are cut at the lowest |
| A restore gave one regional a seat of every group | The entry planned a birth as a move, and a move likes to keep the planner's own seat | It plans a birth |

## Options

| option | against it |
| --- | --- |
| The tool talks to each group's owner | It would send the admin token to every edge, and an operator's machine often can't reach them |
| Each node streams what it owns | Groups move meanwhile, so the directory must be listed all the same |
| **Batches of 128, through the entries that the tool was given** | All the bytes pass through those entries |

Only the last was built. The entry treats each group as it would alone, but asks the directory [in bulk](../placement/bulk-load.md). An answer lists only what was done.
Anything else, such as a large group or an error, goes the old way, so the batch needs no errors or retries of its own.

## Results

100,003 groups of the game, 203 MB, in `far-9-dense`, on a machine that other work kept busy. One run each.

| | before | after |
| --- | --- | --- |
| backup | 43 s | 5.8 s |
| restore | 60 s | 10.6 s |
| regionals' frames in the restore | 258,000 | 11,000 |
| their syncs | 68,000 | 3,200 |

With three regionals the window sets that pace. With forty, the tool does. Against a stand-in that answers at once, on six shared cores, it backs up 39,000 groups a second and restores 47,000 to 50,000
(`go test ./internal/tools/operate -bench .`). For 20 million groups that would be about nine minutes and seven; neither was run at that size. Compressing on one core had held the backup to 27,000.
A restore reads its file twice on one thread, and nearly half of that is tar's headers. Two minutes would need a format that can be read in parallel.

In the first bulk restore, 1,757 groups went to a regional because their edge seemed down for a moment. A home is now passed over only once it is lost.
