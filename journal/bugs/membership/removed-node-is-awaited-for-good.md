# A removed node was awaited for good

**Found by** an independent tester (a model), working on drains and removals.

**How it showed.** After `remove`, a later restart beside an outage stopped groups, and a folder that was moved by copying stayed under strength.

**Cause.** A removed node that is still running joins again with an empty disk, and then no longer counted as gone. Its excuse [spoilt all others](../disks/dead-stranger-spoils-restarts.md), and a copied folder waited for every former fellow voter.

**Fix.** A removed member counts as gone whatever its disk. Excuses are kept apart. And a copied folder waits for nobody as a whole: each seat needs only its own group's voters.

**Test.** The story "a former voter was removed and switched off, and a folder is moved".
