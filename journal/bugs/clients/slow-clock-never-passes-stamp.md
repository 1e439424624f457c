# A player whose clock is behind can't get past a stamp

**Found by** tracing [an entry that told an old time](../time/paused-entry-tells-old-time.md). That cause is fixed. An entry that a hypervisor has frozen with its clocks is another.

**How it showed.** A player's clock had been set back by 20 s. Its update got `stale_id` at every round trip, under a new ID each time, until it timed out. So did the next ones, until the clock was within 11 s of the key's stamp.

**Cause.** After `stale_id`, a player dates its IDs after the stamp. But all three clients forget a last ID that is over 11 s ahead of their clock, taking it for one from a clock that has been put right. So the stamp is forgotten before it is used. Nothing slows the repeats.

**Fix.** At a stamp that is out of reach, a client pings its entry, and waits 100 ms before its next attempt. If its clock was behind, the Pong puts it right, and the write gets past.

**Not chosen.** Dating the ID past the stamp whatever the clock says. The client can't tell whether its clock is behind or the stamp is ahead, as after the cluster's time has been put back, and then the ID would get 400.

**Tests.** The conformance stories "a player whose clock is behind asks for the time, and gets past a stamp" and "a player pauses at a stamp that no ID can pass".
