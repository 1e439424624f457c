# An old disk voted once its witness had been removed

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** O and A committed writes while B was out. O was drained and removed. A went back to a copy, and came up in a partition with B. They served the old state and took a write.

**Cause.** Only O had testimony of A's votes, and a retired disk's word was taken as given. That is sound only if it was the one bad disk. The word of O's next, empty disk passed for the old one's too.

**Fix.** A restarted seat that lacks the word of a voter's own disk asks the directory, and takes no part in an earlier config. O gave up its seat only once the directory had the later one. A floor whose claimant is retired has the same effect. The root has no directory, so a regional that has left it is drained only once no other regional's seat of the root names it.

**Test.** The stories "a disk goes back after its only witness has been drained and ...", and "a regional is drained of the root while another voter of it is out".

**What failed.** At first a seat that was fenced off neither stood nor answered. Two seeds then stuck, since calls kept coming to it and nothing showed it whom to pass them to. It now stands but can't win, and tells a candidate that it has no such seat.

**Cost.** Such a seat needs the directory once. A regional that has held the root can't be drained while another is out.
