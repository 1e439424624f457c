# A counter that was renewed in time was lost if there was no room to retain it

**Found by** an independent tester (a model), as what [the limit on retained values](retained-values-have-no-limit.md) left.

**How it showed.** A cut-off site prolonged a counter before its end, by a `local` put. During the cut, the group came to retain 24 MiB of expired values, and then the counter ended at the owner. The put was kept for an operator, but its retry found no counter: the tester got 10, not 111. Saved adds were among those lost.

**Cause.** The room went to the values that ended first. But a site has seen those that began first. And once any number was missing, every put of a number was kept, even if its own counter had been retained.

**Fix.** A number that began before the room filled is retained beyond it. The group's size bounds those. Later counters under their keys get 8 MiB more. A put is merged if its key has been retained since before the room filled, with none left out. A mark among the key's retained values says when one was.

**The same mistake elsewhere.** After 200,000 writes a group lets go of what an absent site may need, and it didn't note that. A put whose ID doesn't expire was then merged without the adds, and nobody was told. It is now kept.

**Test.** `TestATimelyRenewalSavesACounterThatThereWasNoRoomFor`, `TestACounterFromBeforeTheRoomFilledKeepsItsAdds` and the `TestAPutIsKeptIf…` tests.

**What we didn't do.** A higher limit only moves the loss. Refusing writes that set lifetimes would stop a busy group because one edge is out.

**Cost.** Past 24 MiB, each counter that ends costs a seek. A group may retain 32 MiB, and what its older counters take. If it was full of those, under the longest keys, that comes to about 100 MiB in all.

**What is left.** [A cut can outlast any room](long-cut-outlasts-renewed-counter.md).
