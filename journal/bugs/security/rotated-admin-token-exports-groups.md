# A rotated admin token exported groups at a regional that was cut off

**Found by** an independent tester (a model), working on access.

**How it showed.** A regional and some edges were cut off from the root, and the admin token was rotated. The old token still got whole archives there.

**Cause.** Before a group's archive or failed messages left, `confirmToken` tried to read the root, dropped the error, and went by the node's old credentials. That was meant to keep exports working without the root.

**Fix.** `confirmToken` is gone. Those requests use `readRoot`, as the operator's others do, and get 503 if the root is out of reach.

**Test.** `TestAGroupsDataLeavesOnlyUnderATokenThatTheRootConfirms`. It replaces a test that demanded the export without the root, and keeps that test's other half.

**Cost.** `export`, `dump` and a group's `failed` don't work while the root is stopped.
