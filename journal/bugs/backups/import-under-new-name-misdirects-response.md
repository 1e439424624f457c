# An import under another name sent the group's own messages to the old name

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A shop's HTTP response waited in a player's export. She was imported as `ann2`, and the 500 gems went to `ann`.

**Cause.** A response, or a message on its way back, is a message to the group's own name. The import left that name as it was.

**Fix.** Those messages, their channel and their receipt now follow the group. Messages that it had sent to the new name are kept as "may have run".

**Test.** `TestAGroupsMessagesToItselfFollowItToAnotherName`.

**Cost.** None. An archive of the first or the second release doesn't name its group, so its messages stay as they are.
