# A threaded node failed as it stopped

**Found by** a review of detached lanes and, at the same time, by an independent tester (a model). It was never released.

**How it showed.** A busy node that was told to stop panicked, or ended with an error, as it closed its store. No synced write was lost.

**Cause.** The loop can stop while a lane is detached, and that lane then never returns. The store closed only the iterators of attached lanes, and Pebble refuses to close with one open.
Every test of the store had brought its lanes back first.

**Fix.** `Close` closes all. The turn that never returned is dropped, as in a crash: none of its frames or answers has left.

**Test.** `TestAStoreClosesWithoutTheTurnOfALaneThatNeverReturned`.

**Cost.** None.
