# A backup that is taken after an erasure still names the player

**Open. Found by** an independent tester (a model), who followed the recipe "Erase a player".

**How it shows.** A new backup has her ID, in the names of her deleted groups and in her guild's counts of messages. It also has her e-mail address, in a result that the guild stored under the request ID `order-17`.

**Cause.** A deleted name is kept, so that no late call or message begins the group again. A result under an ID that has no date is kept for its group's life, since a repeat may come at any time.

**So far.** Results under UUIDv7s [now leave new backups](quiet-group-keeps-erased-players-data.md) after 70 s. The same can't be done for other IDs, whose repeats are promised their answers for good. The recipe names both places, and advises IDs that say nothing by themselves.

**What a fix needs.** Deleted names and counts kept under a keyed hash, which changes the directory, the archives and the backups. And a command that drops a group's stored results but keeps their IDs, so that a repeat gets 410.

**Test.** `TestANewBackupDoesNotNameAnErasedPlayer` is expected to fail.
