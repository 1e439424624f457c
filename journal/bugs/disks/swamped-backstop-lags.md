# A swamped regional's replicas lag, and a recovery goes on from them

**It breaks no promise.** Found by a review (by a model) of [the decision to spare such a regional](../../decisions/overload/swamped-regionals.md). Testers (models) tried to show it on real processes, and couldn't.

**How it would show.** A regional is swamped for minutes, and owners send it few updates. One group then loses all its edges' disks, and `recover` goes on from a state that is minutes old.

**Why that is allowed.** No backstop counts towards a quorum, so every saved write was on a majority of the voters. It takes the loss of that majority, which is [an assumption](handed-over-move-loses-group.md) of every saved write. [The guide](../../../docs/guide/lost-disks.md#recover-a-group) promises no bound on what a recovery lacks. The 2 s are a backstop's usual lag, and [its description](../../../docs/internals/placement.md#replica-sets) excepts one that is out or swamped.

A bound would have each write wait, or fail, while one regional is slow.

**Tests.** The stories "a swamped voter is spared most updates, and is caught up with no further call" and "an owner is cut off for a moment while its backstop's update gathers" demand that the lag ends.
