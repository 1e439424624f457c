# A write in doubt ran after its session was lost

**Found by** an independent tester (a model), trying to break the fix of [write-runs-after-session-lost](write-runs-after-session-lost.md).

**How it showed.** An import undid a player's gold. Its purchase went to a paused entry, and the standby answered the hedge with `session_lost`. Before the next write the client ran the purchase, and the gold fell below zero.

**Cause.** A causal write in doubt is settled by sending it again. That went with the group's present session, from which the loss had been taken out.

**Fix.** A given-up write is called off, and not run, if its session has had a loss since it began, whichever call heard of it.

**Test.** The conformance story "a write in doubt is called off once its session is lost".

**Cost.** The call-off waits for the sites.
