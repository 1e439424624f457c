# A late `AddFor` erased a saved put

**Found by** an independent tester (a model), checking the fixes for late writes.

**How it showed.** A cut-off site gave an endless counter a second to live. The owner then saved a put of 500 for an hour. After the cut the count was 0.

**Cause.** An add that commits after the end which it gave [acts as a delete](addfor-lost-counter-stays.md). It did so even if the counter had a later end by then, which an add never changes.

**Fix.** Such an add counts, and leaves the end alone, as it would have if it had come in time. So do its site's next adds.

**Test.** `TestALateAddForLeavesACounterThatHasAnEndOfItsOwn`.

**Cost.** None. A concurrent put with no end is still replaced, since the write that commits last wins.
