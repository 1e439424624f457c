# A quiet group put an erased player's data into every new backup

**Found by** an independent tester (a model), who followed the recipe "Erase a player".

**How it showed.** A guild's write had returned her record, under a UUIDv7. The guild deleted her key, and was not written again. Its backup still had her address 21 minutes later.

**Cause.** A group forgets the results that it keeps for repeats only within a later write.

**Fix.** An archive leaves out each record that its group may forget: one that is 68 s old, both by its ID and by when it was stored. It raises its horizon over those, so a repeat after a restore gets 410 and doesn't run again. A new owner has lost the count of the group's age, and goes by the date of the last write.

**What was not done.** The replicas still hold those records until a later write. To wake each idle group once would add a replicated write to every session. A repeat of the very call still gets its answer from them, and nothing else shows them.

**Cost.** After a restore or an import, a call whose ID is no newer than those records gets 410, where it could have got its old result. An export looks through the old records once more.

**Test.** The story "a quiet group's archive drops old results, and their writes don't run again".
