# Removing two drained edges lost saved causal writes

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Two edges were drained, and then removed at once while one was still called. The last 200 ms of saved writes were gone.

**Cause.** A drained node stayed a site and a buddy, and a drain waited only for its seats to go.

**Fix.** A node that knows it is draining ends its sites, opens none, and takes no new write as a buddy. Its status says that it knows, and counts its streams. A drain waits until that count is zero too.

**Test.** The simulator's story "a site and its buddy are drained and removed while they are called". `TestADrainWaitsForPendingWrites` in `operate`.

**Cost.** Calls at a draining node go to the owner. A drain waits for as long as a group whose writes it holds has no quorum.
