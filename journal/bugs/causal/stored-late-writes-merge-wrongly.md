# Writes that the second release left late could be merged wrongly

**Found by** a review (by a model) of what [the closing of streams](../deploys/deploy-loses-causal-adds.md) had left in place.

**How it showed.** We started from the second release's disks, where a cut-off site holds adds of 2 from before a migration. The count was 1 then, and the new code has added 10. After one more deploy that moved it with a put, it ended at 3. If the new code had taken its 11, it ended at 3 too. A migration that sends the count away sent 14, not 13.

**Cause.** Such writes are still [merged by difference](../../decisions/bounded-and-causal/late-writes.md). A number was carried over as an add only if the live key was a counter, and otherwise as a put of the old sum.

**Fix.** If the late writes have changed numbers only by adding, each difference between two numbers is an add, whatever the live key holds.

**No merge is right for every migration.** The migration has run, and the new code has acted on its results. Its messages can't be unsent, its random draws weren't kept, and nothing records which new key came from which old one.
We first concluded that the rest had no fix, since to hold the writes back would lose them. But to keep and list a write doesn't lose it.

**Second fix.** A late write is [kept](../../decisions/bounded-and-causal/kept-writes.md), with all after it in its stream, if it changes a number other than by adding, if the migration asks for the time, its caller or randomness, or if the write would have changed a message or a timer that the migration has made.
A migration that only makes one more for it is no cause. These writes have no call, so `failed` lists their changes. A retry tries the merge again, under the present migration and the same rule, and the former values stay for that.
They are in no backup, so after a restore into another cluster such a write can only be made again by hand. No later release leaves a write late.

**Test.** The stories in `sim/storedlate_test.go`, which start from the second release's disks.

**Cost.** None.
