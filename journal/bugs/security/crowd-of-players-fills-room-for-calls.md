# A handful of players filled a node's room for calls

**Found by** a developer (a model), while giving budgets their [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md).

**How it showed.** Seven players who kept calls waiting got every call of 300 KiB refused at a 256 MiB edge. At an owner, one player did that to the large calls that had to wait there, and to large held reads.

**Cause.** Nothing could take a call's room back, so a full budget cost whoever came next. A player could also escape eviction by changing its connections each second.

**Fix.** A player that holds a quarter more than a newcomer would, and over 32 KiB, owes half of its calls. Each place where a call waits at its entry asks whether it must end (`call.Eviction`): the intake, the router and a site's queue. It then ends as at its deadline, but with `overloaded`.
An owner's two pools refuse half of their largest holder's waiting calls or held reads. A player's second of grace now runs across its connections.

**Test.** `TestNoCrowdOfPlayersFillsTheRoomForCalls`, `TestWaitingCallsGiveWayToAPlayerThatHoldsLess`, `TestAPlayersNewConnectionBeginsNoNewGrace`, `TestAnEvictedCallLeavesTheQueue`, `TestAnEvictedWriteEndsAtOnceAndMayHaveBeenApplied` and `TestAFullOwnerRefusesItsLargestHolder`.

**Cost.** While room is short, a heavy player's write may end early with an unknown outcome. Each player's call costs two more map operations. [A larger crowd](crowd-of-small-holders-fills-a-node.md) can still fill a node.
