# No player was charged for a group that its call's message created

**Found by** an independent tester (a model), through [the example's mailbox](../examples/mailbox-passes-limit-on-new-groups.md).

**How it showed.** If a method sent to a name from its argument, a player created a group with each call, past `groups_per_hour`.

**Cause.** The entry charges only for the group that is called. A message is delivered later, from another node, with no trace of the player.

**Fix.** The owner keeps an allowance of its own for each player. A write pays for each receiver that its group has not sent to, and is repaid if the delivery finds that group there. If that would leave less than [half the burst](../messages/move-amid-broadcast-leaves-debt.md), the owner first asks the directory. It refuses the call only if it doesn't find a receiver, and the allowance is spent. So only calls are refused: no saved message is held or dropped, and no format changed. A far site leaves such a write to the owner.

One call may overdraw the allowance, or one that sends to more new groups than the burst could never be made. The debt is repaid at the usual rate.

**Test.** `TestAPlayersMessagesCountTowardsItsNewGroups`, `TestAPlayerPaysOnlyForTheReceiversThatItCreates` and `TestAPlayerIsRepaidOnceForAReceiverThatExisted`.

**Cost.** Past its allowance, a player's first send to a group takes a lookup and a second run, and is refused while the directory is out, or if that run picks other receivers. Like an entry's, the allowance is only in memory, and each lane of each node has its own.

**Not chosen.** To hold back the births would let one player fill a shared group's outbox. To refuse all sends of a player in debt would stop its trades with groups that exist. [Sends by later runs](later-runs-create-groups-for-free.md) are not covered.
