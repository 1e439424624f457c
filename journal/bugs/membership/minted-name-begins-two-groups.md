# One lost disk made a minted name begin a second group

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** A minted group took a write on two cut-off edges, and one was wiped. A call from another metro then got an empty group, and two owners acknowledged writes under one name. Another tester showed that a list missed the group in the same way.

**Cause.** A roll call finds unlisted groups by the index of seats to wake. Waking a seat takes it out of that index until the turn ends, and held roll calls are answered in between: one tick in 120.

**Fix.** The roll call also looks at the seats that the turn has changed. And the directory refuses to replace an entry with another group's, which the owner logs.

**Test.** The story "a minted group loses one of its two disks, and the other is asked about it just as it is woken".
