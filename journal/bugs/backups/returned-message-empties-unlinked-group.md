# A message that came back made a restore empty its sender

**Found by** an independent tester (a model), working on backups.

**How it showed.** A guild's `SendOr` to a deleted player came back. `restore --overwrite`, of a backup from before there were guilds, emptied that guild and its ally.

**Cause.** A message that came back was concluded like one that had run, so the sender's count proved a link to the backup's functions.

**Fix.** The outcome says that its messages came back, and the count's proof stays as it was.

**Test.** `TestMessagesThatCameBackProveNoLink`.

**Cost.** None. Counts that the fourth release has stored needed [another fix](old-returned-message-links-groups.md).
