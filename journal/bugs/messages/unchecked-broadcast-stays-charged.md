# A broadcast that the directory couldn't check stays charged after a move (open)

**Found by** a developer (a model). It is what [asking the directory first](move-amid-broadcast-leaves-debt.md) left.

**How it shows.** A player's call sends to many groups that exist, and that its group has never sent to. The directory doesn't answer for them within a second, or the owner has no room for the call to wait. The group then moves before the messages have left. The old owner refuses that player's sends to new groups, by default for 6 s for each receiver beyond the burst. Other calls are served.

**Cause.** The call is served on an advance, since refusing it would stop ordinary work. Only the new owner learns which receivers existed.

**Fix to try.** Keep the charges in the group's state, and have the new owner report to the old one. That changes a stored format.

**Test.** `TestAMoveAmidABroadcastWithNoDirectoryLeavesItsPlayerFreeToCreate` is expected to fail.
