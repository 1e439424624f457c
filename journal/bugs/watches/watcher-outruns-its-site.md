# A cut-off site refused the clients that watched its group

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Ann watched a causal group that Bob wrote from another edge. Her edge was cut off, and for as long as that lasted her reads and writes got `session_behind`, in 16 to 24 of 24 cases. Had she polled, none would have.

**Cause.** The owner answered a held read at once, and fed her site's copy every 400 ms. So her session was nearly always ahead of her own site.

**Fix.** An owner sends the copy its update in the frame of any answer to a causal call, as [writes at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md) need it to. To have the site fetch the state after the answer also gave 0 of 24, but left a gap of a round trip.

**Test.** The story "a site is cut off just after it has told a watcher of another's write".
