# A long-absent site's writes wait for an operator

**Open. Found by** a review (by a model) of this journal.

**How it shows.** A site acknowledges writes, and is then out for over 200,000 of its group's writes. When it returns they are [kept](../../decisions/bounded-and-causal/kept-writes.md), and take no effect until an operator retries them. That goes for early answers too, if the site's buddies were out as long.

**Cause.** The group has forgotten IDs of that age, so it can't tell these writes from repeats. When it forgot none, it filled up and refused all writes.

**No fix** exists in bounded room, unless ordinary writes are refused. Any of the requests that the group has run meanwhile may have lost its answer, and been repeated at the site. To apply the site's writes exactly once, the group must tell those from all others, which takes some bits for each. With bounded room and an outage of any length, it must in the end refuse writes, or leave some of the site's in doubt.

**Not built.** The doubt could be narrowed. Two attempts of one request are never both marked fresh, so a group that pinned only the records of unmarked calls could still merge the site's fresh ones. But a cut's first local writes are usually those that the site had forwarded, and all that follow may rest on them.

**Test.** `TestAWriteFromALongAbsentSiteNeedsNoOperator` was expected to fail. It checks the owner's rule, with no network.

**Ended.** Streams were [removed](../../decisions/bounded-and-causal/leftover-writes.md). It can now befall only what an earlier release has left.
