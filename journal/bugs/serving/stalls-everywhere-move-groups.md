# Stalls everywhere move groups for nothing

**Open.** **Found by** [a search for takeovers with no fault](../../decisions/slow-nodes/work-with-no-fault.md#what-is-left).

**How it shows.** Six simulated edges begin together to lose 30% of their time, in stalls of 5 to 100 ms. In 4 seeds of 40, one or two of them send all their clients to neighbours that are as slow, and their groups follow.
With 1,000 groups at each edge it was 2 seeds of 6: about 235 takeovers for each such edge, whose clients were all back 12 s later. The share on time was like that of the other seeds. No answer is wrong.

Long stalls also bring verdicts, and then a group that is called is taken over by a node that will stall too. With stalls of up to 1 s, that was 670 takeovers for 13,000 calls. We have not seen either kind feed on itself.

**Cause.** An edge diverts after about a second of such stalls, which is ten of them. By chance its standby may have had few so far.

**Why it stays.** In that second it looks just like the only slow box, for which each further moment of doubt makes calls late. Waiting 200 ms more halved the fault, and cost a lone slow box 0.02 points on time.
Likewise a stall of a second can't be told from an outage until it ends.

**Tests.** `TestNoGroupIsDivertedWhenAllEdgesBeginToStall`, expected to fail. `TestNobodyIsDivertedWhereAllStallAlike` has the usual case.
