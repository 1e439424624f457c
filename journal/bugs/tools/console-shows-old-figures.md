# The console showed old figures as live, and its reads moved groups

**Found by** an independent tester (a model), using the pages in Chromium.

**How it showed.** With its node paused it said "Live" and "Every node is up" for 8 s. After a minute in the background it showed 1,671 moves a minute, where there were none. "Read" drew the group to the serving node.

**Cause.** Nothing happened before a request's timeout. The rate was a mean of 60 polls, however old. A read counted towards placement like a player's.

**Fix.** After 2 s with no answer the page says so. The rate drops reports that are a minute old. The console reads in bulk, and a read in bulk no longer counts towards placement.

**Test.** "it says that its figures are old while it still waits for an answer", "moves that are over a minute old leave the rate", "reading a group leaves it where it is" and `TestAReadInBulkDrawsNoGroup`.

**Cost.** One more flag in a call between nodes.
