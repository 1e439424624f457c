# A deploy while a far site is out holds writes with old IDs

**Open. Found by** a review (by a model) of this journal, as the price of [the lease on early answers](early-answer-across-deploy.md).

**How it shows.** A far site that was taking writes goes out, and its function is deployed. A write that isn't marked fresh, with a UUIDv7 from before the outage or its first 6 s, gets 503 with `applied: "unknown"`. That lasts until the site is back or removed, even if the write never ran.

**Cause.** The owner can't tell whether the site has answered that ID under the old code. The lease's entry weighs the other options.

**Test.** `TestAWriteThatNeverRanIsTakenAfterADeployWhileAFarSiteIsOut` in the simulator is expected to fail.
