# A first call that was answered "not applied" made its group

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** First writes timed out while the directory's answers were lost, and said `applied: "no"`. Their groups were listed, and could no longer be created at another level.

**Cause.** Only attempts that went to the group counted. The request for its birth didn't.

**Fix.** A write that times out says `"unknown"` if it has made its group, or has asked for a birth and had no answer while it knew of no route.

**Test.** `leaveUnborn` in the simulator demands it of each call that it cuts short.

**What stays.** A first call that only reads, or that its function refuses, has made its group too. The reference now says so.

**Cost.** A cut-off entry says `"unknown"` of a write to a group that it has no route to.
