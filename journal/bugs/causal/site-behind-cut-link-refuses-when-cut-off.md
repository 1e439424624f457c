# A node behind a cut link refuses a causal group once it is cut off altogether

**Open.** **Found by** an independent tester (a model), working on causal groups.

**How it shows.** A node's link to a group's owner is cut, and it answers that group's calls by way of others. It is then cut off from all. If it first answered during the link's cut, it refuses the group. If it had a site, and the link was cut for over 20 s, its clients get `session_behind`. Nothing is lost.

**Cause.** Calls, renewals and pushes get round a cut link, but an owner [feeds a copy only directly](one-cut-link-holds-causal-calls.md). So the node has no copy, or one that its clients' sessions have outrun.

**Not tried.** Updates and snapshots could take the way that the renewal took. They, their acknowledgements and their pacing all assume a direct link, and voters share that code. A mistake there could lose data, and this bug takes two faults in a row and loses none, so we left it.

**Test.** `TestANodeBehindACutLinkGoesOnServingOnceCutOff` in the simulator is expected to fail. It has the first form.
