# A write that a recovery had lost still sent its message

**Fixed. Found by** a developer (a model), who suspected it of [the lease](../../decisions/old-disks/a-lease-for-recoveries.md). Another showed it in the simulator.

**How it showed.** A group moves behind a cut, and sends a message there. It is recovered without that write. When the cut healed, the receiver got the message, so an item in trade would exist twice.

**Cause.** Calls and timers needed tenure, and calls a publication, but attempts at messages only a quorum.

**Fix.** An attempt at a message or an HTTP request needs both too.

**Cost.** Edges that reach no regional stop sending after five minutes, as they stop saving.

**Test.** The story "a group sends a message behind a cut, moves, and is recovered without it", with its mutant.
