# A causal write's randomness could be searched for

**Found by** a model that read the docs for faults which the known issues left out.

**How it showed.** All that a causal write drew followed from 64 bits. Its order of maps followed from its request ID, and was the same in any cluster. So a player who had the very module could [search for an ID](../causal/blind-run-goes-by-map-order.md) that gives a certain order.

**Cause.** Another node may have to repeat the run, so it can't depend on [one node's secret](guest-randomness-has-64-bits.md).

**Fix.** From cluster version 7, each deploy and rollback draws 192 bits, which the root stores with that version. They make up the rest of the key. A run is only ever repeated under its own version, so every node that can repeat it has them. One secret for the whole cluster would have reached nodes at different times, and two runs of one request could have differed.

No list of functions and no backup has the secret: a restore draws another. Migrations had been left with 64 bits at every level, and now use their node's secret.

**Test.** `TestAPlayersOwnClusterForetellsNoOrderOfMaps`, `TestACausalWritesRandomnessHasMoreThanItsSeed`, and the story "a write that runs again has its version's secret".

**Cost.** 24 bytes for each version on every node. A function gains only with a new version, after the upgrade has finished. A stolen edge has the secrets of the versions until then.
