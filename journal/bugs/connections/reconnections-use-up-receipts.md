# Reconnections used up a kept write's receipts

**Found by** an independent tester (a model), reading the clients' code.

**How it showed.** After eight reconnections to one site, a write had no room for the next site's receipt. Its session would then wait for that site.

**Cause.** Each connection added a receipt, though a site gives the same run on each.

**Fix.** A write keeps the first and the latest of each node.

**Test.** `TestReconnectionsLeaveRoomForTheNextSitesReceipt`, and the same scene in TypeScript.

**Cost.** None.
