# Three more ways in which a script committed what it didn't mean

**Found by** an independent tester (a model), working on the clients and the SDK, as leads without a script.

**How it showed.** A generator as a handler answered 200 and ran nothing. `put` with a lifetime of `null` deleted the key. A script could catch an overflow of the engine's stack, at a depth that Node has room for, and commit.

**Cause.** Only a promise was refused as a result; `null` was rounded to zero; and the overflow is an ordinary `RangeError`.

**Fix.** A generator or a scan as a result fails the call. A lifetime of `null` is none, and any other that is no number throws. The runtime fails the call when the engine makes that error.

**Test.** Three parts of `TestAScriptComputesWhatNodeWouldOrFails`.

**Cost.** Deployed scripts change only at their next deploy.
