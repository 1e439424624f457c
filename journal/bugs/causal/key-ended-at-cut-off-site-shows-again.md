# A key that had ended at a cut-off site showed again elsewhere

**Found by** a developer (a model), as what [the fix for sites in reach](causal-session-sees-ended-key-again.md) left.

**How it showed.** A cut-off site's clock was ahead. A session saw a key end there, and at once read at another node, which showed the key until its own clock reached the end.

**Cause.** The site can't have the owner commit the time, and the token had none.

**Fix.** If a key of its state has ended, a cut-off site puts its time in the token. The owner holds that session's call until it has removed the keys that end by then. Another cut-off site waits for its own clock. The time is written as a position in stream zero, which doesn't exist. So the token's format stays, and earlier Go clients, which parse it, keep the latest time.

The position also counts the jumps that operators have accepted. A time from before the last is ignored, or a session would be refused after the cluster's time had been put back.

**Test.** The stories "a session sees a key end at a cut-off site whose clock is ahead" and "…at one cut-off site, and goes to another", and `TestASessionAwaitsOnlyTheEndsThatItCanHaveSeen`.

**Cost.** Cluster version 7. The session's first call elsewhere waits for the clocks' difference, and for the owner's sweep.
