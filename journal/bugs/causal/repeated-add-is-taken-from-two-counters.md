# A repeated add is taken from two counters of its key

**Found by** a developer (a model), following an independent tester's random run in which one `local` add was gone. That run fits this cause, but we can't replay it.

**How it showed.** Several sites were cut off, and one kept a counter alive. Their writes were merged by turns. Another site's adds went now to that counter, which was retained, and now to a later one. One of those adds had run at the first site too. Its next renewal lost other adds. That was 4 of 5,000 random histories.

**Cause.** A skipped add is noted in the counter whose share spans its version. That took for granted that no two counters of a key span the same one. The false note then set the wrong counter's total of taken adds.

**First fix.** The add must lie wholly within the share, and agree with its totals at an end that they have in common. None of 48,000 such histories fails now. In those, each renewal after a repeat runs again.

That missed a wrong counter with adds of that stream both before and after the repeated one. A blind put then took the add twice, and left 109 of 4,109.

**Fix.** A share that begins beside retained values is labelled with its first version. A request's record names that label, and its repeat is noted only there. What a delete had seen of a share is matched by label too.

**Test.** `TestARepeatedAddIsNotLookedForInAnotherCounterOfItsKey`.

**Cost.** Cluster version 7. Some bytes in each such share, and in the records of its adds.
