# A revoked edge answered `local` to writes that it could never hand in

**Found by** an independent tester (a model), working on access.

**How it showed.** For 4 to 6 s after `revoke`, the edge took itself for a site that is cut off, and took local writes. Then its `/healthz` advised a token from `enrol`, which its name can't get.

**Cause.** It looked every 5 s whether a peer had refused its certificate, and then tried the root for 2 s, since one peer may lie.

**Fix.** A regional doesn't lie. When one refuses its certificate, an edge sends its clients away in that turn. The old check lets them back if the root answers after all. The advice says that a revoked edge needs a new name.

**What is left.** An edge that no regional's refusal has reached is a cut-off site for all it can tell. Its `local` writes are lost with it, as with any disk that is given up.

**Test.** `TestAnEdgeTakesNoCallOnceARegionalHasRefusedIt`, which failed without the fix.
