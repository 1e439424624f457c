# Every node compiled and kept every version that had ever been deployed

**Found by** an independent tester (a model), working on the core.

**How it showed.** After twelve deploys of one function a new edge compiled all twelve, into 199 MB, and `status --wait` waited 22 s for it.

**Cause.** The sandbox expected each function's present version, and was given all of them.

**Fix.** It picks the present one itself, and the last three that a migration has followed: a causal site that is cut off goes on with such code. Any other is loaded when a call needs it.

**Test.** `TestOnlyTheVersionsThatMayRunAreLoaded`.

**Cost.** A cut-off site whose group has missed over three migrations can serve it only while [its cache has that code](cut-off-site-drops-old-code.md).
