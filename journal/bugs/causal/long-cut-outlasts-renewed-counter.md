# A long cut outlasts the room for a counter that was renewed in time

**Open. Found by** a developer (a model), as what [the reserve for older counters](full-retention-loses-renewed-counter.md) left.

**How it shows.** A cut-off site prolongs a counter by a `local` put, and the counter ends at the owner. The put is kept, and its retry finds the counter gone, in two cases:

- The site stays out for over 200,000 of the group's writes.
- 24 MiB of values expire during the cut. And the counter began after that, or its key's later counters found 8 MiB more used up, or the put must run again.

**Some limit must exist** in bounded room, unless ordinary writes are refused. Let each player's first add begin a counter with a lifetime, under that player's key. Any of them may then walk to the cut-off site, add there and prolong it. The owner sees the same whichever did, or if the site is simply dead. So to give each of those histories its right count, it must store every counter that ends while the site is out. The outage has no bound, so it must in the end forget one, or refuse adds that fit the group because one edge is out.

That proves that there is a limit, and not that it must be ours: one small counter can be lost after 200,000 writes to other keys. So a fix may exist for such cases, and none has been tried. The counters of the site's own copy could be held for longer, but kept writes would have to be retried on retained values.

**Test.** `TestATimelyRenewalSavesACounterThatBeganAfterTheRoomFilled` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
