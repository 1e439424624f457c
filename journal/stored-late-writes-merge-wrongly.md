# Writes that the second release left late may be merged wrongly

**Found by** a review (by a model) of what [the closing of streams](deploy-loses-causal-adds.md) had left in place.

**How it showed.** We started from the second release's disks, where a cut-off site holds adds of 2 from before a migration. The count was 1 then, and the new code has added 10. After one more deploy that moved it with a put, it ended at 3. If the new code had taken its 11, it ended at 3 too. A migration that sends the count away sent 14, not 13.

**Cause.** Such writes are still [merged by difference](late-writes.md). A number was carried over as an add only if the live key was a counter, and otherwise as a put of the old sum.

**Fix.** If the late writes have changed numbers only by adding, each difference between two numbers is an add, whatever the live key holds.

**What remains has no fix.** The migration has run, and the new code has acted on its results. Its messages can't be unsent, its random draws weren't kept, and nothing records which new key came from which old one. So no merge is right for every migration: one that sends, draws or reads the time may be repeated in part, and a late put or delete of a moved number may count wrongly. To hold such writes back would lose them, and they were acknowledged.
No later release leaves a write late.

**Test.** The simulator's stories "a count is taken…" and "a count is moved by a put before the second release's late adds to it arrive". `TestTheSecondReleasesLateWritesRepeatNoMessageOfAMigration` is expected to fail.

**Cost.** None.
