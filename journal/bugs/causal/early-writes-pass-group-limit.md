# Early writes take a group past its limit

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** One write nearly filled a causal group. Before their copies showed it, three far sites each answered a write of 7 MB, and the group ended with 28 MB.

**Cause.** A site checks a write's size against its own copy, and the owner can't refuse what has been answered.

**Fix.** In part. A site's early writes that have yet to commit may grow the group by a sixteenth of the room that its copy shows. Any more goes to the owner. So each site can still add up to 512 KiB to a group that is filled at that moment. To rule that out, leases would have to reserve room, which absent sites would then hold. That was not built.

**Why the rest is open.** An owner can't tell a far site that has just answered a write from one that has not. So while that site is out, the owner would have to refuse writes that fit the group. Or else no far site may answer early a write that adds a byte. That would end the feature, since every write that makes a key adds some. We prefer the excess, which is bounded and loses nothing. From cluster version 7, only calls with no request ID can cause it.

That is a choice, and no proof that a fix can't exist. Reserved room would refuse writes only in a nearly full group, and a write that goes to the owner is slower, but isn't refused.

**Test.** `TestAFarSiteLeavesALargeShareOfItsGroupsRoomToTheOwner`. For the rest, `TestASmallEarlyWriteKeepsToTheLimitOfAGroupThatHasJustBeenFilled` was expected to fail.

**Cost.** A far write that adds much, or adds to a nearly full group, waits for the owner.

**Ended.** Early answers were [removed](../../decisions/bounded-and-causal/leftover-writes.md), so the owner checks every write. `TestAFarSitesWriteKeepsToTheLimitOfAGroupThatHasJustBeenFilled` demands that.
