# A cut-off node keeps a longer bound after a deploy has lowered it

**Found by** an independent tester (a model), working on the core.

**How it shows.** An edge is cut off while a deploy takes a function's bound from five minutes to 2 s. It goes on answering by the old bound, under the old version's number, until its proof runs out.

**Cause.** A node knows the bound only from its own copy of the catalog.

**Open.** The node can't hear of the change, so the others would have to wait out the old bound for it:

| way | against it |
| --- | --- |
| hold back the group's writes | they stop for up to an hour |
| announce the lower bound, and refuse the deploy until every node has heard or the old bound has passed | in a large cluster some node is always out, so each such deploy or rollback would take the whole old bound. It needs a new step in the root, which we have not built |
