# While a complete feed was full, no backup was whole once one of its groups had ended

**Found by** an independent tester (a model), working on feeds.

**How it showed.** The reader was away, a shard was full, and one of its groups was deleted. `backup` waited 30 s for it, and was partial. A `SendOr` to that group didn't come back.

**Cause.** Only the directory gave a deleted group's message counts, and it hears of an end only once the feed has the group's changes.

**Fix.** While the directory still lists the group, its owner gives the counts. That is a new op, at version 9. Telling the directory at once would have had the voters delete the changes.

**Test.** The story "a group is deleted while its feed is full, and a backup asks for its counts", with a mutant.
