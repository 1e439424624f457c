# No player is charged for a group that a message creates

**Found by** an independent tester (a model), through [the example's mailbox](../examples/mailbox-passes-limit-on-new-groups.md). It is open.

**How it shows.** If a method sends to a name from its argument, a player creates a group with each call, past `groups_per_hour`.

**Cause.** The entry charges only for the group that is called. A message is delivered later, from another node, with no trace of the player.

**Fix to try.** Have a reply count the receivers that its group has never sent to, charge for them, and refuse such sends once the allowance is spent. But a sender can't tell a new group from one that is only new to it, so a first message to a guild of a hundred would use up an honest player's allowance. Until then such a method must count its own sends, as the mailbox does.

**Weighed, and not built.** The sender's owner does learn which messages gave birth, so it could charge the player afterwards. To refuse the sends of a player in debt would stop its trades and purchases for minutes after one honest message to a guild. To hold back only the births would let one player fill a shared group's outbox. And neither covers a send by a timer, by another message or at a causal site, unless each of those stores its player.

**Test.** `TestAPlayersMessagesCountTowardsItsNewGroups` is expected to fail.
