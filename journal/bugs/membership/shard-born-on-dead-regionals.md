# Shards were born on two dead regionals, and were lost when those were removed

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** With two regionals of five dead, 16 of 40 first calls failed. After `remove --dead` of both, no name in those shards could ever be used.

**Cause.** A hash chose a system group's regionals among all the active ones, and the root recorded the birth unseen. No repair can move a group that has never had a quorum.

**Fix.** `SystemBirth` passes over lost regionals, and over all that are down if they would be a majority. The entry may be behind, so the owner that would record the birth puts it off until it has lately heard from most of the voters. That covers modules and feeds' shards too.

**Wrong guess.** At first that owner could only put a birth off. A seed then cut the root's owner from two regionals that the entry still reached, and the same birth was put off for ever. The owner now chooses other regionals.

**Test.** The story "first calls need shards while two regionals of five are dead", with its mutant.

**Cost.** Such a birth may wait for a probe. A shard that is born elsewhere is moved home later.
