# After a clean removal beside an outage, `status` said that a group was under strength

**Found by** an independent tester (a model), working on drains.

**How it shows.** Names have been minted, one of their edges is out, and another is drained and removed. `status` reports one group under strength until the first is back, so a rolling restart can't pass its check. No group is at risk.

**Cause.** A set of first seats with a retired disk is given up once each of its other seats has answered. Until then the root's owner counted as under strength, since one more lost disk could leave the set without a majority. But a disk that was drained empty counts towards that majority, so no such risk had arisen.

**Fix.** Only a disk that was retired without a drain makes that wait a weakness. The roll is still called first, so a seat in reach that holds an unlisted group enters it, and reports it as under strength itself.
Giving the set up by a quorum's word would be wrong: the silent seat hasn't heard of the drain, and may yet begin a group.

**Test.** The story "one of an unused name's edges is out, and another is removed after a drain". It has the check of the test that was expected to fail.

**Cost.** The set is given up within 30 s of the silent node's return, where it took 2 s.
