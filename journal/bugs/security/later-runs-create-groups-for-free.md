# No player is charged for a group that a timer's or a message's run creates (open)

**Found by** a developer (a model). It is what [charging for a call's own sends](messages-create-groups-for-free.md) left.

**How it shows.** A player's call passes a name to a timer or to another group, whose run sends to that name. The player creates a group with each call, past `groups_per_hour`. So it does by `local` writes at a site that is cut off.

**What is proved: the limit can't be exact.** Take a call that hands a name on. In one history the later run sends to a new group. In the other it doesn't, since another write came between, or someone else has created that group. Both are alike until that run. A cut-off site likewise can't tell whether a receiver exists. For the calls that are answered meanwhile, that leaves three ways:

- Refuse the call in both. That refuses ordinary work that creates nothing, with no node out. A name can also be handed on in a key that a timer reads later, so it would have to be every write of that player.
- Drop the later message. It was saved, and must run.
- Hold it back until the allowance has grown. A player may call 300 times as often as it may create, so the backlog grows until its group is full. That group may be shared, and then refuses everyone's writes.

So a player can pass the limit by all that it sets going before the first births are seen. Behind a long timer, or in a long cut, that is as many calls as it can make in that time.

**What is not proved.** This entry first said that no fix exists. An independent tester (a model) pointed out that the proof says nothing of the calls that come after those births. A prompt chain of messages, which is the test's own case, gives birth within moments.

**Fix to try.** Have messages and timers carry the player whose call began them, charge each birth afterwards to the node that took that call, and refuse a player in debt the writes that send or set timers. That would bound prompt chains. It has not been tried: it changes stored and wire formats, and must not refuse a player for one honest broadcast. Until then the function must count such calls, as the mailbox does.

**Test.** The end of `TestAPlayersMessagesCountTowardsItsNewGroups` is expected to fail.
