# A site that is cut off between two streams takes no local writes

**Open. Found by** a developer (a model), as what the closing of streams leaves.

**How it shows.** A migration, a delete or an import has a site end its stream. The site is cut off before it has the next, and serves only reads until the cut ends.

**Cause.** The change may have committed meanwhile, and a write on the old state would then be dropped or merged wrongly. The site can't find out.

**No fix.** The owner commits a delete on the site's last message. If the cut follows that message, the site sees the same whether or not the delete commits. A write that it takes would in one case go to a group whose delete has been confirmed, which [was a bug](deleted-causal-group-still-takes-writes.md). More rounds only change which message is the last. So either the site refuses, or no group with a site is ever deleted.

**Test.** `TestASiteThatIsCutOffBetweenTwoStreamsTakesLocalWrites` was expected to fail.

**Ended.** Streams and buddies were [removed](../../decisions/bounded-and-causal/leftover-writes.md), and nothing waits for a site.
