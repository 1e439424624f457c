# A restarted node awaits a new voter that it has not heard from since its last boot

**Found by** the developer who mended [the wider bug](clean-restart-awaits-new-voter.md).

**How it shows.** A node is down for some seconds, in which one of its groups of three gets a new voter. That one goes out before the node is back, and the two have exchanged no frame since the node's machine last booted. The group stops until the new voter is back or removed.

**Cause.** The disk may have gone back at that boot, and have forgotten votes that only this peer has counted.

A group can also be born so: its entry goes out before the first write has left, and the other first voters restart, having never shared a group. None of them can then attest for another.

**Not chosen.** Excusing strangers for a replica that has voted since the boot. A deposed owner's late update would count as that.

**To try.** Have a node ask every member of its metro to vouch after each unclean start, or have a change of voters replace any voter that is down. Both only narrow it: the voter may be out when it is asked, and the node may go down amid the move.
To close it, each header would have to date its voters by the catalog, since one that was enlisted after the boot can have counted no forgotten vote. A first voter could attest though it is a stranger, if its pass shows that it has vouched for no other run. Neither has been built.

**Tests.** `TestANodeThatHasBootedExcusesANewVoterThatItHasNeverHeardFrom` and `TestARestartedNodeVotesInAGroupThatWasBornAmongStrangers` are expected to fail.
