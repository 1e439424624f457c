# A restore erased, with no word, what cut-off edges had saved after it closed their function

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Two edges with most of ten groups' voters were cut off. They answered ten writes as saved 1.5 s after the closing, came back, and the restore erased them and exited 0.

**Cause.** A closure reaches a group only with its hold, and nothing compared the group's last write with it.

**Fix.** Each header has the second of its last write, and the root has the time of each closing. A hold compares the two. The restore turns a late group back like any other, names it, and exits 1. An owner that knows of the closure dates nothing, so timers, expiries and an earlier run's imports name no group.

Those edges can't be stopped without stopping them in every cut. Leaving a late group as it is would double items, since its peers go back.

**Cost.** A call sends 19 more bytes, of 887. To keep a replica within 512 bytes, two rare fields of the header are narrower in memory. A write in the first 1.5 s after the closing may count as made before it. It needs version 9.

**Tests.** The story "two voters are cut off together, and save a write after a restore has closed their function", with two mutants; the same demand in every seed that plays a restore; and `TestARestoreNamesTheGroupsThatWereWrittenAfterItClosedThem`.
