# A repeated add is taken from two counters of its key

**Fixed in part. Found by** a developer (a model), following an independent tester's random run in which one `local` add was gone. That run fits this cause, but we can't replay it.

**How it showed.** Several sites were cut off, and one kept a counter alive. Their writes were merged by turns. Another site's adds went now to that counter, which was retained, and now to a later one. One of those adds had run at the first site too. Its next renewal lost other adds. That was 4 of 5,000 random histories.

**Cause.** A skipped add is noted in the counter whose share spans its version. That took for granted that no two counters of a key span the same one. The false note then set the wrong counter's total of taken adds.

**Fix.** The add must lie wholly within the share, and agree with its totals at an end that they have in common. None of 48,000 such histories fails now. In those, each renewal after a repeat runs again.

**Test.** `TestARepeatedAddIsNotLookedForInAnotherCounterOfItsKey`.

**Cost.** None.

**What is left.** The wrong counter may have adds of that stream both before and after the repeated one, and is then still noted. A put that runs again makes up for that. One that doesn't, such as a blind one, takes the add twice. The test's last case is expected to fail. A request's record would have to name the counter that took its add, which was not built.
