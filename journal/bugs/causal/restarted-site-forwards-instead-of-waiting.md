# A site that restarted in a cut-off domain let its first calls hang

**Found by** two independent testers (models), each checking the latest fixes. The second script is `restarted-site-in-cut-off-domain-hangs-calls`.

**How it showed.** Two edges were cut off together, and one was restarted. Reads of a causal group that came in its first 2 s hung until their timeout, while later ones were answered at once.

**Cause.** A node that has just started runs no call until it has checked its clock, or tried to for 2 s. The site took that "not now" for a reason to forward the call, to an owner that it knew to be out of reach. A forwarded call never comes back. A function that was still being loaded took the same path.

**Fix.** While the owner is out of reach, the site keeps such a call and tries it again at each tick. It does so until the clock's check is over, and for other causes for up to 2 s.

**Test.** The simulator's stories "a site with no pending write restarts while it is cut off with a neighbour", and the same with a pending write. The earlier story cut off one node alone, which doesn't wait for its clock. The wait for a function to load has no test of its own.

**What remains.** Such a site [takes no writes](causal-limits.md). It forwards them, so they fail only at their timeout.

**Cost.** At a cut-off site, a call that can't run for a lasting cause, such as half an import or missing code, is forwarded up to 2 s later.
