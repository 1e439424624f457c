# A script's add past 2^53 was made although it threw

**Found by** an independent tester (a model), working on functions.

**How it showed.** A handler caught the error of such an add and answered "refused". The counter had moved, and `top` then failed for the whole board.

**Cause.** The sum was checked after the host had recorded the add, and the error was an ordinary exception.

**Fix.** The runtime also fails the call, which no `catch` can undo, as at a 64-bit overflow.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "a caught overflow".

**Cost.** Deployed scripts change only at their next deploy.
