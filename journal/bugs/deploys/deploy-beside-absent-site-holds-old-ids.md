# A deploy while a far site is out holds writes with old IDs

**Open. Found by** a review (by a model) of this journal, as the price of [the lease on early answers](early-answer-across-deploy.md).

**How it shows.** A far site that was taking writes goes out, and its function is deployed. A write that isn't marked fresh, with a UUIDv7 from before the outage or its first 6 s, gets 503 with `applied: "unknown"`. That lasts until the site is back or removed, even if the write never ran.

**Cause.** The owner can't tell whether the site has answered that ID under the old code. The lease's entry weighs the other options.

**No fix while a buddy is out too.** Take two runs: in one the site has answered that ID `yes` beside its buddy, and in the other it has not. The owner gets the same in both. In the first it must not give the new code's result. In the second it must not give the old code's, or a player could choose the code that a deploy has mended. So it gives neither.

With all its buddies in reach, a fix needs their promise to hold no more for the site. [That design](postponed-migration-stops-renamed-method.md) loses a saved write to one old disk.

**Test.** `TestAWriteThatNeverRanIsTakenAfterADeployWhileAFarSiteIsOut` in the simulator is expected to fail.
