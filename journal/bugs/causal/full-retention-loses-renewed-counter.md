# A counter that was renewed in time is lost if there is no room to retain it

**Open. Found by** an independent tester (a model), as what [the limit on retained values](retained-values-have-no-limit.md) left.

**How it shows.** A cut-off site prolongs a counter before its end, by a `local` put. During the cut, the group comes to retain 24 MiB of expired values, and then the counter ends at the owner. The put is kept for an operator, but its retry finds no counter: the tester got 10, not 111. Saved adds are among those lost.

**Cause.** The owner has dropped the counter, and a retry runs on the present state.

**Options.** None is built.

- Retaining every counter takes unlimited room, since a put may prolong any of them.
- Refusing writes that set lifetimes once the room is full would stop a busy group because one edge is out.
- Room could be set aside for counters from before the cut. That would save the adds made before the first end, but not those in later counters of the key. So the put would still be kept, and its retry would have to read retained values.

**Test.** `TestATimelyRenewalSavesACounterThatThereWasNoRoomFor` is expected to fail.
