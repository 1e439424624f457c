# Lists of due renewals piled up, and edges spun on after the last call

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** Six edges with 20,000 sites each were overloaded for 48 s. They still used all their cores 36 s after the last call, with four times the heap.

**Cause.** Every 75 ms a node listed the copies that were due, and queued that list as a new chore, though the last was unfinished. With K lists, one item in K renewed anything, so the slower it went the more lists there were. A renewal that had timed out was also due again at once, which gave a slow owner four times as many.

**Fix.** A node makes one review of its copies at a time, as a chore, and renews them as it goes. Failed renewals are tried again after 0, 0.5, 1.5 and 3.5 s, and then only once in a period. A copy that has been called since, has a sheet, or whose owner was down and is back doesn't wait.

**Test.** `TestASlowNodeMakesOneReviewOfItsCopiesAtATime` and `TestRenewalsThatTimeOutAreNoMoreThanThoseThatSucceed`. The old code tried 750 renewals in place of 200.

**Cost.** After a fault that brought no verdict, an unused site may take itself to be cut off for up to 4 s more. Its first call then is served as in a cut.
