# A deposed owner held a read whose version had passed

**Found by** an independent tester (a model).

**How it showed.** After a cut had healed, a held read at the group's former owner waited out its 10 s, though the new owner had written long before.

**Cause.** An owner that held reads checked its role only while a voter was down. The voter that deposed it may be back, and [have forgotten to say so](../causal/deposed-owner-shows-old-causal-state.md).

**Fix.** An owner that holds reads has itself confirmed whenever its last confirmation is 4 s old. It looks twice a second.

**Test.** The story "a read is held at an owner that was deposed long ago".

**Cost.** A lazy round among the voters every 4 s, for a group that is watched and not written.
