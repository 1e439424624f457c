# A paused edge dropped its idle groups

**Found by** reading `tagalong_evictions_total` for each minute of [a long run](../../decisions/storage/long-run.md). It was zero for six minutes. Then one edge dropped 24,196 of its 50,663 groups in one minute,
another 30,069 in the next, and the city 104,627 in all. None was short of memory. Looking seats up went from 1.4% of the nodes' CPU to about 2.1%, and elections
[had to read their seats back](../../decisions/measuring/town-accounting.md) again.

**Cause.** A node at work keeps an idle group for an hour, and one at rest for three minutes. A node is at rest after 3 s without work, and a paused one has had none.
So its first tick dropped every group that had been idle for three minutes. No run of under three minutes can show it.

**Wrong guesses.** That the history of steps had filled the groups' share of memory. And that a cut does the same: in the simulator it doesn't.

**Fix.** For eviction, the 3 s count only up to the node's last tick, and anew from its return.

**Test.** `TestANodeKeepsItsIdleGroupsThroughItsOwnOutage`, whose pause fails without the fix.
