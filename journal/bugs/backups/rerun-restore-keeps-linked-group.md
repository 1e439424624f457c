# A restore that was run again kept linked groups

**Found by** an independent tester (a model), working on backups.

**How it showed.** `restore --overwrite` was interrupted while it emptied groups. The next run kept 601 linked groups, and exited 0.

**Cause.** Emptying a group erases the counts that lead to the groups beyond it.

**Fix.** Groups are emptied ring by ring, the farthest first. One whose counts lead to a group that failed is left for the next run, and named.

**Test.** `TestARestoreFollowsLinksThroughDeletedGroupsAndAfterAFailure` in `e2e`.

**Cost.** One round of requests for each step of the longest chain.
