# Players who put one key were locked out of a cut-off site

**Found by** an independent tester (a model), trying to break [a fix for repeated puts](../causal/reader-goes-back-beside-a-retried-put.md), which had caused it.

**How it showed.** Players at one edge put one key, and the edge was cut off. In each of nine cuts some puts hung for 5 s and got 503. In two, some players then got `session_behind` for every call. With no fault, a far metro's median for such puts rose from 6 to 50 ms.

**Cause.** A first attempt waited for other clients' pending writes of its key, and then went to the owner. It never came back to the site, and the owner's answer put the session ahead of the site's copy.

**Fix.** That change was undone before any release. The same script without `Tagalong-Fresh-Key` still lost 15 puts in three cuts, since writes with unmarked IDs were forwarded in the same way. Now neither kind is, and [a reader waits at the site](../causal/reader-goes-back-beside-a-retried-put.md) instead.

**Test.** The simulator's two stories in which players "share a key at a site that is cut off", and its district, in which all players put one key. Two of its tests had failed under the change, and we had wrongly given each player a key. Their workload is as it was before.
