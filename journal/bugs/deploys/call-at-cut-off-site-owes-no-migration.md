# A group that only a cut-off site has read misses a hook that is then dropped

**Open.** **Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** A site is cut off, and a hook is deployed. The developer reads every group, this one at that site, and drops the hook. The group never migrates, so the new code doesn't find its keys. They stay, and a deploy that has the hook again brings them back.

**Cause.** The site has not heard of the deploy, and the owner has not heard of the read. To both, nobody called the group under the hook's version. A write at that site [does make the hook owed](cut-off-site-writes-with-retired-code.md).

**Not tried.** A group could owe every hook that came and went while one of its sites was out. That would run a withdrawn hook on groups that nobody had called, and a site without local writes leaves no trace to go by.

**Test.** `TestAGroupThatIsReadAtACutOffSiteGetsADroppedHook` in the simulator is expected to fail.
