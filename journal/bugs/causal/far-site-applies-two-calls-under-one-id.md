# A far site applies a second call under a used ID

**Open. Found by** an independent tester (a model).

**How it shows.** A blind write is saved at its owner. Another argument then goes under the same ID to a far site, marked fresh. Both get 200, and both are applied. The project's clients never mark such an ID.

**Cause.** The site answers before it has asked anyone, so it has only the caller's word that the ID is unused.

**Options.** To keep the second write at the merge would take back a `Saved: yes`. To answer nothing early under a caller's ID refuses no call, but makes every far write of the clients late. An ID could instead hold a hash of its call: a site would answer only those early, and any node could refuse another call under one with no record. That needs all three clients to change. None of these is built.

**Test.** `TestAnotherCallUnderAUsedIDIsRefusedAtAFarSite` is expected to fail.
