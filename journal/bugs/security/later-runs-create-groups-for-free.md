# No player is charged for a group that a timer's or a message's run creates (open)

**Found by** a developer (a model). It is what [charging for a call's own sends](messages-create-groups-for-free.md) left.

**How it shows.** A player's call passes a name to a timer or to another group, whose run sends to that name. The player creates a group with each call, past `groups_per_hour`. So it does by `local` writes at a site that is cut off.

**Why there is no fix.** Take a player whose allowance is spent, and a call that hands a name on. In one history the later run sends to a new group. In the other it doesn't, since another write came between, or someone else has created that group. Both are alike until the call has been answered. A cut-off site likewise can't tell whether a receiver exists. That leaves three ways:

- Refuse the call in both. That refuses ordinary work that creates nothing, with no node out. A name can also be handed on in a key that a timer reads later, so it would have to be every write of that player. To charge afterwards, and refuse a player in debt, comes to the same, and too late: the timers are set by then.
- Drop the later message. It was saved, and must run.
- Hold it back until the allowance has grown. A player may call 300 times as often as it may create, so the backlog grows until its group is full. That group may be shared, and then refuses everyone's writes.

Only the function knows which calls lead to a group, so it must count them, as the mailbox does.

**Test.** The end of `TestAPlayersMessagesCountTowardsItsNewGroups` is expected to fail.
