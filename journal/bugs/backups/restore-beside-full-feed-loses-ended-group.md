# Beside a full feed, a restore missed that a group had ended

**Found by** an independent tester (a model), working on feeds.

**How it showed.** A deal had paid its gold back and ended while its complete feed was full. `restore --overwrite` asked nothing, turned the purse back, and left the deal deleted. With `--revive` it closed the game and failed.

**Cause.** [Its counts were out of reach](full-feed-spoils-backups.md), and the look for ended groups dropped a group on any error.

**Fix.** The owner gives the counts, and a group that says that it is deleted counts as ended whatever follows. A group whose hold finds it deleted is checked for the messages that it owes. A revival would destroy the changes that wait, so `--revive` is refused with nothing changed, and names the feed.

**Cost.** Such a group can be revived only once its feed has room.

**Tests.** `TestARestoreRevivesNoGroupWhoseEndWaitsForItsFeed`, and that of the other bug.
