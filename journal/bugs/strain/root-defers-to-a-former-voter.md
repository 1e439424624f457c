# The root had no owner for good, after a former voter had outbid it

**Found by** the story "the root leaves a holder that lacks the catalog, and any replica that this keeps is damaged", when other changes had shifted its timing.

**How it showed.** Every call to the root went to a regional that the root had left, and was refused there.

**Cause.** The owner enlisted a node whose old voter had promised a higher ballot, in a campaign under the old config. So it stepped down, and passed calls to that ballot's owner, which could never win. In any other group the directory tells such a voter to give way. The root has none.

**Fix.** If a call has been refused once or is a repeat, and the root's supposed owner is outside a voter's settled config, that voter stands. At first only a refusal counted, and a call that the former voter merely held was never refused.

**Tests.** The first take of that story, and of "the root moves to regionals that then go out, and its owner's disk is lost and a follower's goes back".
