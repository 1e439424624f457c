# Go's `select` chose alike in every call

**Found by** an independent tester (a model), working on functions.

**How it showed.** Thirty calls each made sixteen choices between two ready channels, and all made the same. Map order and `crypto/rand` differed, as they should.

**Cause.** The runtime has a second, cheaper generator, which each call took from the snapshot.

**Fix.** The SDK finds it as the word that a draw changes, and seeds it for each call.

**Test.** `TestMapOrderSelectAndHashSeedsDifferFromCallToCall`.

**Cost.** One draw a call. A function gets it when it is built again with this SDK.
