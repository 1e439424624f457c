# A player whose clock is behind can't get past a stamp

**Open. Found by** tracing [an entry that told an old time](../time/paused-entry-tells-old-time.md). That cause is fixed. An entry that a hypervisor has frozen with its clocks is another.

**How it showed.** A player's clock had been set back by 20 s. Its update got `stale_id` at every round trip, under a new ID each time, until it timed out. So did the next ones, until the clock was within 11 s of the key's stamp.

**Cause.** After `stale_id`, a player dates its IDs after the stamp. But all three clients forget a last ID that is over 11 s ahead of their clock, taking it for one from a clock that has been put right. So the stamp is forgotten before it is used. Nothing slows the repeats.

**Why it is open.** The client can't tell whether its clock is behind or the stamp is ahead, as after the cluster's time has been put back. An ID past such a stamp would get 400. It should ask for the time again, and pause between attempts if the stamp is still out of reach.

**Test.** `TestAPlayerWhoseClockIsBehindGetsPastAStamp` is expected to fail.
