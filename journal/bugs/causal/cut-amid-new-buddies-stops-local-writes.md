# A site that is cut off as it replaces a buddy takes no local writes

**Open. Found by** a developer (a model), as what [the fix for a site's first buddies](site-turning-far-stops-local-writes.md) left.

**How it shows.** A far site's buddy is drained or removed, so the site ends its stream and asks for another. If it is cut off within those few round trips, it serves only reads until the cut ends.

**Not built.** The owner could change the buddies of an open stream. But a delayed request might then replace some that hold saved writes, and lose those. That is a bad trade for a refusal in so short a window.

**Test.** `TestASiteThatIsCutOffAsItReplacesABuddyTakesLocalWrites` was expected to fail.

**Ended.** Streams and buddies were [removed](../../decisions/bounded-and-causal/leftover-writes.md), and nothing waits for a site.
