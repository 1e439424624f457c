# Stalls everywhere moved groups for nothing

**Found by** [a search for takeovers with no fault](../../decisions/slow-nodes/work-with-no-fault.md#what-is-left).

**How it showed.** Six simulated edges begin together to lose 30% of their time, in stalls of 5 to 100 ms. In 4 seeds of 40, one or two of them sent all their clients to neighbours that were as slow, and their groups followed.
With 1,000 groups at each edge that was about 235 takeovers for each such edge. No answer was wrong.

**Cause.** An edge diverts after about a second of such stalls, which is ten of them. It compared itself with one neighbour, which by chance may have had few so far.

**Fix.** It [asks its groups' four other voters](../../decisions/slow-nodes/slow-patches.md), and three must be far better off. Otherwise it needs 8% of stalls, by when the others have theirs too. None of 100 seeds now shows it, and a lone slow box is left as soon as before.

A stall of a second still brings a verdict and takeovers, since it can't be told from an outage until it ends.

**Tests.** `TestNoGroupIsDivertedWhenAllEdgesBeginToStall` and `TestNobodyIsDivertedWhereAllStallAlike`.

**Again.** One seed in 110 later showed it. Two long stalls within 200 ms took an edge past the bar before it had asked anyone, so it went by what the voters had said before the stalls began. It now asks first, which may delay a lone slow box's diverting by 200 ms.
