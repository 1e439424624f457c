# A second run read a value that its own site had replaced

**Found by** an independent tester (a model), checking the fixes for late writes. The [retained values](../../decisions/bounded-and-causal/retained-values.md) caused it.

**How it showed.** At a cut-off site Ann replaced an expiring key, and Bob added 500. After the old value's end, Ann sent her write again to the owner. Bob's add vanished, and nobody was told. If an add was sent again in that way, the site's next renewal of the counter lost it.

**Cause.** The counted run came after the old value had gone, so the retained value lacked its changes. The second runs that followed saw only that value.

**Fix.** A skipped put or delete hides from its stream the values that had gone before its counted run. A retained counter is shown with those adds in later counters that the stream has run too. An add that is merged into a retained counter now notes its origin, or a second site's run of it counted twice.

**Test.** `TestASecondRunSeesAPut…`, `TestASecondRunSeesAnAdd…`, `TestAnAddThatRanAtTwoCutOffSites…` and `TestACounterThatIsKeptAliveHasEachResentAddOnce`, in `state`.

**What we got wrong.** We first noted the adds on the retained value, if that was older than the counted run. The tester's random load still left 18 of 200 counters wrong: the site's own late renewals make retained values that are newer.

**Cost.** A few bytes for each retained value.
