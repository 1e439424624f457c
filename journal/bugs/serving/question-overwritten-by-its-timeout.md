# A question to a peer raced with its own timeout

**Found by** the race detector, in a cluster under load and faults.

**Cause.** `life.ask` kept the question and its answer in one variable. If the caller gave up first, it wrote that variable while the loop had yet to read it.

**Fix.** The answer has its own variable. It has no test of its own.
