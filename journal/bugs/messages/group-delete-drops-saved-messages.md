# Deleting a causal group dropped a saved message

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A cut-off site and its buddy saved a write that sent a coin. The group was deleted, and the coin never came.

**Cause.** The delete looked only at the owner's outbox.

**Fix.** [It closes the streams first](../causal/deleted-causal-group-still-takes-writes.md), and is refused while a site is out.

**Test.** The simulator's story "a causal group is deleted while a cut-off site holds a saved write".

**Cost.** See that entry.
