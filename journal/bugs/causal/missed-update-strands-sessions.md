# A site that misses an update refuses its sessions once it is cut off

**Open. Found by** the simulator, in the stories "players share a key at a site that is cut off". Those were then given ordered frames, and the case was listed as not promised. It is a bug.

**How it shows.** An update to a site is lost, as when a connection breaks. The site passes on the answer to a later write, and is cut off before it has caught up. That session gets `session_behind` there until the cut ends.

**Cause.** The update that comes with an answer begins where the last one sent ended, so the site can't apply it.

**What we tried.** The owner kept each step until the copy had acknowledged it, and sent up to 4 KiB of those again with each answer. That mended a quiet group. But copies acknowledge lazily, so twelve players soon passed that limit, and the three stories without ordered frames still failed, first at takes 38, 87 and 125. We undid it.

**Options.** A forwarded call could name its copy's state, so that only a round trip's steps go again. Not built. The entry could also drop such an answer and run the write itself, but a write that runs on both sides [can send a reader back](reader-goes-back-beside-a-retried-put.md).

**Test.** `TestASiteThatMissesAnUpdateServesItsSessionsWhenCutOff` is expected to fail.
