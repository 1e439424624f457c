# A move amid a broadcast left its player in debt for groups that existed

**Found by** an independent tester (a model), trying to break [the charge for a call's sends](../security/messages-create-groups-for-free.md), which caused it. No release had it.

**How it showed.** A player's call sent to 300 groups that existed, and the sending group moved. For about 25 minutes the old owner refused that player's sends to any new group, though it had created none.

**Cause.** The player paid for all 300 in advance, and was to be repaid at each delivery. The charges are in the old owner's memory, and the new owner made the deliveries.

**Fix.** A player pays in advance only while that leaves it half its burst. Beyond that the owner first asks the directory, and charges only for the receivers that it doesn't find. So what a move leaves unpaid refuses no player that has created nothing.

**Not chosen.** To repay everything at a move. A player's own calls move its group, so it could create any number of groups with each move.

**Test.** `TestAMoveAmidABroadcastLeavesItsPlayerFreeToCreate` failed before. `TestABroadcastPaysForItsNewReceivers` holds the limit across a move.

**Cost.** A first send to over 25 groups, or by a player below half its burst, takes a second run, and a trip to the directory for each 64 receivers, for a second at most. A move can still cost a player half its burst at the old owner, which grows back in 150 s by default. [Receivers that the directory doesn't answer for](unchecked-broadcast-stays-charged.md) are paid for in advance, as before.
