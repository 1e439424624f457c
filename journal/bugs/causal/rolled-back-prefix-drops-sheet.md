# A deploy that never wrote a group dropped a site's writes

**Fixed. Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it showed.** During a cut, a version with other local keys is deployed and rolled back. The old code then writes the group, and the site's writes were dropped.

**Cause.** A sheet needed an unbroken line of versions of one form, whether or not they had written the group.

**Fix.** Only the last writer's layout and the new one's are compared. See [the decision](../../decisions/bounded-and-causal/what-a-sheet-rests-on.md).

**Test.** The story "a deploy changes the local keys, and is taken back before it has written the group".
