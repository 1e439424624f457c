# A drain through a node that was behind said that it was done

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** An entry had missed `drain --undo`. Through it, `drain` exited 0 for an active voter.

**Cause.** The command took the entry's word that the node was removed. `status` works without the root, so that word may be old.

**Fix.** The command has the root confirm it, by a change of standing that is conditional on what it saw.

**Test.** `TestADrainGoesByTheRoot` in `e2e`.

**Cost.** Draining a removed node needs the root.
