# A deploy while a far site was out held writes with old IDs

**Found by** a review (by a model) of this journal, as the price of [the lease on early answers](early-answer-across-deploy.md).

**How it showed.** A far site that was taking writes went out, and its function was deployed. A write that wasn't marked fresh, with a UUIDv7 from before the outage or its first 6 s, got 503 with `applied: "unknown"`. That lasted until the site was back or removed, even if the write had never run.

**Cause.** The owner couldn't tell whether the site had answered that ID under the old code.

**Fix.** From cluster version 7, [no caller's ID is answered early](../causal/far-site-applies-two-calls-under-one-id.md), so sites ask for no lease.

**Wrong guess.** This was once shown to have no fix while a buddy is out too. The proof took those early answers for granted.

**Test.** The story "a write that never ran comes after a deploy, while a far site is out".

**Cost.** That of the other fix.
