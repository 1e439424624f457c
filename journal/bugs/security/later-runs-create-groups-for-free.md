# No player was charged for a group that a timer's or a message's run creates (partly open)

**Found by** a developer (a model). It is what [charging for a call's own sends](messages-create-groups-for-free.md) left.

**How it showed.** A player's call passes a name to a timer or to another group, whose run sends to that name. The player creates a group with each call, past `groups_per_hour`.

**What is proved: the limit can't be exact.** Take a call that hands a name on. In one history the later run sends to a new group. In the other it doesn't, since another write came between, or someone else has created that group. Both are alike until that run. For the calls that are answered meanwhile, that leaves three ways:

- Refuse the call in both. That refuses ordinary work that creates nothing, with no node out. A name can also be handed on in a key that a timer reads later, so it would have to be every write of that player.
- Drop the later message. It was saved, and must run.
- Hold it back until the allowance has grown. A player may call 300 times as often as it may create, so the backlog grows until its group is full. That group may be shared, and then refuses everyone's writes.

So a player can pass the limit by all that it sets going before the first births are seen. Behind a long timer, or in a long cut, that is as many calls as it can make in that time.

**Fix, for the calls that come after those births.** This entry first said that no fix exists. An independent tester (a model) pointed out that a prompt chain gives birth within moments.

A player's write that sends or sets a timer now *sponsors* them, and the runs that follow, up to eight. When a sponsored message creates its receiver, its sender tells the group that the player had called. That group's owner charges the player, and refuses its next such writes once the allowance is gone.

| choice | why |
| --- | --- |
| A call pays for one group at most | One honest broadcast would otherwise put its player in debt for hours, as would a matchmaker's tick that her call happened to set |
| Each method has an allowance of its own | Nobody can tell beforehand which write will lead to a birth, so a player in debt would lose every write that sends |
| Sponsors are in memory, in 4,096 slots a lane, under a hash of their message | Storing them would grow every message and timer on disk. To go by the receiver would charge one player for another's message from a shared group |
| The payer is a hash | No player's ID goes where the function hasn't sent it |

**Cost.** From cluster version 9, a sponsored message is 14 bytes longer, and after its first hop also has a group's name. Each is hashed twice. A birth costs one more lazy call. A lane whose players send keeps 200 KiB.

**What is left.** Besides the calls that are made before the first births, nothing is charged if a name is handed on in a key, or the sponsor is lost: by a move, a restart, a long chain, or a timer that waits while thousands of others are set. A function that does so must count such calls itself, as the mailbox does.

**Test.** `TestAPlayersMessagesCountTowardsItsNewGroups`, by a message and by a timer, which failed without the fix. Its end, with a timer for tomorrow, is expected to fail.
