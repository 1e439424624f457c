# A frozen node began an era, and a saved write ran again

**Found** in the simulator, while writing the story that an era's first write lacked. No release has had eras.

**Cause.** An era's barrier is the newest recorded ID, but no later than 10 s ahead of the node's time, so that one false ID can't stop a cut-off site. Only a write that used the time had it checked.
So a voter that woke from a freeze of 100 s, took over and ran a *delete* as the first write after a deploy put the barrier 90 s too early.
A write from that span then counted as one of the new era. Once its record was forgotten, and its client gave it up, it ran again under the new code, and wrote another key.

**Fix.** An era's first write waits for a peer if a recorded ID is that far ahead, whatever its run has used. Waiting always would have had a node in doubt refuse writes that need no time.
The story is "a voter wakes from a freeze, takes over, and begins an era with a delete".
