# A site that restarted while cut off refused reads

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** After a restart in a cut, an edge answered 503 to reads, unless it had a pending write.

**Cause.** A copy with no stream forwarded every call. And an idle node never synced a new copy, so a kill lost it.

**Fix.** Such a copy serves reads while its owner is out of reach. Just after a restart a read waits, for 2 s at most, to learn whether it is. A site's opening asks for a sync.

**Test.** The simulator's story "a site with no pending write restarts while it is cut off".

**What we got wrong.** Serving reads from the copy wasn't enough: the copy wasn't on the disk.

**Cost.** A lazy sync for each new site.
