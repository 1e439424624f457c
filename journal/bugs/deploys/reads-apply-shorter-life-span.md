# After a deploy shortened a life span, a read had the group deleted

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A deploy cut a life span from an hour to 3.6 s by mistake, and was undone 12 s later. Three groups that had only been read meanwhile were gone for good: one by a read that asked for the time, one that a read migrated, and one for which a read opened a causal site.

**Cause.** A group stored only when its life began. Every commit, the platform's own too, then planned its end by the function's present span.

**Fix.** The group also stores the function's version at its last real write, and [goes by the longest span since](../../decisions/deploys/which-life-span-holds.md).

**Test.** The simulator's stories "groups are read, migrated and moved under a shorter life span" and "life spans are deployed at random, between a group's reads, writes, moves and imports". The second holds each end to a model of the manual. Both failed without the fix.

**Cost.** A byte or two for each such group, at cluster version 7, and one more changed key in its first write after a deploy.
