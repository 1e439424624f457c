# Two clean removals beside one outage block an unused name

**Found by** an independent tester (a model), trying to break [the fix for lists](clean-removes-spoil-lists-beside-one-outage.md). The fourth release has it too. It is open.

**How it shows.** One of a minted name's five nodes is out, and two others are drained and removed. The name's first call gets 503 until the first is back.

**Cause.** The name has lapsed, and is born elsewhere only once every surviving first voter has answered a roll call.

**To try.** Closed disks and the survivors that answer are a majority, so no group has committed there. But the silent node may hold a voter of the old birth, which it must give up first, as for [a third removal](remove-waits-for-dead-edge.md). Nobody has tried that.

**Test.** `TestAnUnusedNameIsBornAfterTwoCleanRemovalsBesideAnOutage` is expected to fail.
