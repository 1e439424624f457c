# A feed missed the writes of an owner that had not heard of it

**Found by** an independent tester (a model), working on the feed.

**How it showed.** Two edges were cut off while a deploy added a feed, and then acknowledged a write. After the cut the feed had neither that write nor a gap.

**Cause.** An owner goes by its own catalog, and a group made up for unreported writes only at its next write. A group that was last written while a rollback had the feed off stayed stale in the same way.

**Fix.** Every group that owes its feed a copy now makes one unasked. A node passes over the groups that it last owned when it starts, and when it learns that a feed is on. It does so again, ever more seldom, while it finds any. A new owner looks at the group that it takes.

So a new feed now gets all existing groups. To copy only those written since the deploy, a header would need the time of its last write, and clocks would decide what a reader gets. A deploy can't wait for all nodes, since some are always out.

**Test.** The stories "an owner is cut off from the deploy that turns a feed on" and "an owner is down while its function's feed comes back".

**Cost.** Turning a feed on costs each group one write, and the feed a copy of its values. A lane begins 40 of its own groups a second at most.
