# A second run saw a key from its future

**Found by** an independent tester (a model), checking the fixes for late writes. The [retained values](../../decisions/bounded-and-causal/retained-values.md) caused it.

**How it showed.** Some seconds after a `local` write, the owner put a key for one second. The write ran again after the cut, saw that key, and was refused and kept.

**Cause.** A second run was shown every retained value that ended after its time, whenever that had begun.

**Fix.** In a causal group, the entry that schedules a key's end notes when the key began. A second run doesn't see a retained value that began after both its time and its copy's state, unless its own site has written that key.

**Test.** `TestASecondRunSeesNoKeyThatBeganAfterItAndHasEnded`.

**Cost.** Cluster version 7. About ten bytes for each causal key with an end, and one more read when that end changes. We didn't measure the time.
