# A guest's `crypto/rand` had only 64 bits

**Found by** a model that read the docs for faults which the known issues left out.

**How it showed.** By reading only. A secret that a function drew could be found by trying 2^64 seeds, however long it was.

**Cause.** A call's generator was keyed by its seed, and zeros.

**Fix.** Each node draws 192 bits when it starts, which make up the rest of the key. They are the node's and not the run's, since a call that is started again on a worker must roll alike, or cheap outcomes would be favoured. [A causal write](causal-write-has-weak-randomness.md) uses its version's secret instead.

**Test.** `TestASeedAloneTellsNothingOfAPrivateRun`.

**Cost.** None, and it needs no deploy.
