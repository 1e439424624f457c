# A reader that had once been dropped missed changes after a new deploy named it

**Found by** an independent tester (a model), working on connectors.

**How it showed.** A reader was dropped, and its name left out of the next deploy. A later deploy named it again, and the feed kept nothing for it.

**Cause.** The drop was stored by name, for good.

**Fix.** A drop is stored with the function's version, and ends once a later version lacks the name.

**Not chosen.** To clear it at the deploy. That takes two writes, and a crash may part them.

**Test.** `TestADropEndsWithTheReadersName`.

**Cost.** A drop by an earlier release has no version. From cluster version 9 it is void if the name has ever been left out and brought back, so such a reader holds its feed until it is dropped again.
