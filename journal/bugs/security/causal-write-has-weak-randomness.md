# A causal write's randomness can be searched for

**Found by** a model that read the docs for faults which the known issues left out. It is open.

**How it shows.** By reading only. All that a causal write draws follows from 64 bits. Its order of maps follows from its request ID, so a player who has the very module can [search for an ID](../causal/blind-run-goes-by-map-order.md) that gives a certain order.

**Cause.** Another node may have to repeat the run, so it can't depend on [one node's secret](guest-randomness-has-64-bits.md).

**Fix to try.** Mix a secret of the whole cluster into both, from a new cluster version on. It must be on every edge, and outlast a restore.

**Test.** `TestACausalWritesRandomnessHasMoreThanItsSeed` is expected to fail.
