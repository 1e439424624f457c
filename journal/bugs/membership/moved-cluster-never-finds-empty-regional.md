# A regional with a new address never found one that was started empty

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** After a power cut r1 kept its address, r2 got a new one, and r3 was started empty elsewhere. The root stayed stopped: r2 awaited r3's word, and neither knew where the other was.

**Cause.** Only a regional that had itself moved, on a disk that had joined, told the others of new addresses.

**Fix.** A regional that hears from one that has moved passes all its rumours on. It does so only on that one's own word, so a rumour ends with its subject.

**Test.** `TestARegionalThatHasMovedFindsOneThatIsStartedEmptyElsewhere`.

**Cost.** Each regional sends the others two small messages a second, until the root has the address.
