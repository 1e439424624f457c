# A causal read with no session shows the state from before a restore

**It breaks no promise.** Found by an independent tester (a model), whose checker failed for it just after a cut, and then allowed it for 30 s.

**How it showed.** A site was cut off while its group was restored. Reads there that brought no session showed the old state, until shortly after the cut had healed.

**Why that is right.** A restore is one more write of the group. A causal read with no session is promised only a state that the group has had, and that all sites agree within 30 s of healing. [The promise of a restore](../../../docs/internals/promises.md#the-promises) covers saved writes and strict reads. A site can't hear of a restore in a cut, so to rule this out it would have to refuse every read there.

What must hold is that a session which has seen the restored state never sees the old one again, and that the site catches up.

**Test.** The story "a cut-off site misses a restore, serves no session that has seen it, and catches up".
