# `guesttest` fired a timer that a migration had cancelled

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** A test showed a payout that a cluster never made.

**Cause.** It picked the timer before it migrated the group, where a node reads the timer afresh. It differed in smaller ways too: it migrated a group that had only been read, took names that a node refuses, gave nil for an empty value, let a migration begin a life span, and waited 500 ms before a first retry.

**Fix.** Each of those now follows the node. A folder gets that with this release's SDK.

**Test.** `TestGuesttestAgreesWithACluster` tells one story to both. It doesn't cover the wait or the life span.

**Cost.** A test that relied on one of those differences now fails.
