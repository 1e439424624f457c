# `status` speaks of stopped groups when none is

**Found by** CI. `TestTrustedDisksOutlastAPowerCutThatKillsABox` failed once, on a commit on which it had passed.

**How it shows.** Three regionals lose power, and two come back with `--trust-disk`. Every group answers. Yet `status` may say that two groups are under strength, and that any without a majority "are stopped".

**Cause.** A node counts as under strength while it checks its replicas after a boot, so the finding came only if `status` ran before that had ended. Its advice named the worst case whenever any node was out, with no sign that the case held. In a large city some node is always out.

**Fix.** The advice gives the rule: a group is served and repaired while it has a majority. Only the findings that have evidence say that groups are stopped. The test is unchanged.

**Test.** `TestAdviceOnRepairsNamesTheNodesThatTheyMayWaitFor` checks this with no race.
