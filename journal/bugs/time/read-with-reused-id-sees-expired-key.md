# A strict read went back in time under a reused request ID

**Found by** an independent tester (a model), working on functions.

**How it showed.** A client polled under one ID. A poll joined the run of an earlier one, and showed a key that another read had found ended.

**Cause.** A slow read is shared with later attempts at it. The node took any read with its ID and argument for an attempt, and only a write between them kept them apart.

**Fix.** A read joins a run only if its client made the ID for that one call, or if it is the same entry's repeat.

**Test.** The story "a read has the ID of a slow one that is under way", and its mutant.

**Cost.** A slow read under a caller's own ID runs again if it is hedged at another entry.
