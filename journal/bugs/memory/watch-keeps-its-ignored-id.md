# A watch kept the request ID that it ignored

**Found by** an independent tester (a model), working on access.

**How it showed.** Two players' watches, each with an ID of 2 MB, took a 256 MiB edge to about 490 MiB.

**Cause.** A record's texts shared one allocation, so the group's name kept the ID alive. So it did a folded session, in calls, hints and log lines too.

**Fix.** Texts share an allocation only up to 1 KiB. Names from a path are copied out of the request's line. A call is charged for its ID.

**Test.** `TestAWatchKeepsNothingOfItsRequestID`.

**Cost.** A few more allocations for a long record, or a call that net/http serves.
