# A node that is cut off takes calls under an ended token, for five minutes (no fix)

**Found by** the security review, and stated in the docs.

**How it shows.** A server's token is removed while an edge is cut off. That edge goes on taking method calls under it.

**Why no fix exists.** Take two runs in which the same edge is cut off at the same moment, and the same call then reaches it. In one the token is removed after the cut, and in the other it isn't. The edge has received the same in both, so it answers both alike.
In the second it must serve the call: a cut-off site goes on reading, and after a restart too. So it serves the first. This covers only calls that the cut-off nodes answer alone. [An owner that knows](ended-token-commits-strict-writes.md) can tell the runs apart.

**The ways round it, and what each gives up.**

| way | gives up |
| --- | --- |
| A lease on the credentials, which the removal waits out | Every cut-off site stops when its lease ends, though no token was ended |
| The removal fails until every node has heard of it | The token is as good at that node as before, and nothing can be ended beside an outage |

**The bound.** It used to last for as long as the cut. The [lease on access rules](../../decisions/deploys/leases-on-the-catalog.md) now covers every caller: a node that has reached neither the root nor most edges for a day answers calls with 503.
A restart [renews no lease](restart-renews-ended-tokens.md). Status, metrics and logs are exempt, since they are needed to mend a root.
The story "edges are cut off for over a day, in which a server's token may have ended" shows the bound.

**A shorter bound for tokens that never expire.** A node takes the admin's and servers' calls for five minutes after it last found its credentials up to date, and checks each minute. Players [keep the day in causal groups](ban-misses-cut-off-node.md).

| renewed by | against it |
| --- | --- |
| A read of the root alone | An outage of two regionals would stop every game server. This is why the lease was a day |
| Most regionals | The same |
| The root, or else any one regional that knows no later change (chosen) | A metro that is cut off with its regional keeps the day |

By arithmetic 1,200 edges add 20 reads of the root a second.
The removal doesn't wait the lease out, so the gap is narrowed and not closed. To wait would only move the moment at which the command returns: the token would be as good there for as long, and with 2% of edges always out, every removal would take five minutes, or a day beside a regional. `TestANodeThatReachesNoRegionalTakesServersTokensOnlyForItsLease` shows the bound, with the lease's date set back.

**What holds.** A node hears of the change with its first frames from a peer that has it. Requests that change the cluster [read the root](ended-admin-token-takes-cluster-back.md). Players' tokens expire by themselves.

**Test.** `TestANodeThatIsCutOffTakesNoCallUnderAnEndedToken` is expected to fail.
