# Many writes with large results took a small node past its memory

**Found by** an independent tester (a model), trying to break [the fix for large results](large-write-results-pass-memory-budget.md).

**How it showed.** 100 callers each made one write with a result of 5 MB at a 256 MiB edge, and repeated it after a 429. The edge peaked at up to 342 MiB, and with causal groups at 532.

**Causes,** from heap profiles, and what each fix gained.

| cause | fix | peak, MiB |
| --- | --- | --- |
| Pebble never splits a value, and a compaction holds one block of every table that it merges. With records of 5 MB that took up to 170 MiB outside Go's heap | Values over 128 KiB are stored in pieces | strict: 326 to 202 |
| A site asked for room before a run, so all that had begun passed | It asks again after the run | causal, with the first: 298 |
| Such a write is too long for the tail, so each copy needs a snapshot, and an owner cut them all at once | Copies wait while outsized pieces fill a quarter of the groups' budget | 234, 250, 293 |
| A site held two such writes, each in memory about ten times | It forwards one whose result wouldn't fit | 212, 213, 218, 233 |

A wrong guess was that glibc kept freed blocks: a build without cgo peaked at 292. Pebble's own separation of values was not tried, since it is experimental and leaves an ingested table as it is.

**Tests.** `TestLargeValuesAreStoredInPiecesAndLeaveNoneBehind`, `TestASiteSpoolsNoMoreThanItMayOfWritesThatRanTogether` and `TestCopiesTakeTurnsAtOutsizedSnapshots`.

**Cost.** Reading a large value from Pebble copies it. Each retirement of a layer looks at the key of every large value. Values that earlier releases stored stay whole until they are rewritten.
Snapshots for voters count toward that quarter, and don't wait for it.
