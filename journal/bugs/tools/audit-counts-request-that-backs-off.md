# The simulator called a request stuck while it backed off

**Found by** the simulator's seed 17179935704, with traders.

**How it showed.** "After 20s, r1 still reports failed messages or timers."

**Cause.** The check was wrong. A request had failed six times before it reached the service, which then failed it twice on purpose. So it waited 8 s and 16 s, as documented, and got through 4 s after the audit's limit.

**Fix.** The audit excuses a request that the service has failed, until its documented retry is due. It works that time out by itself. Past the limit, the request then has one second. All else must still be done in 20 s.

**Test.** The seed passes, and fails if the node's retry is made 2 s late.
