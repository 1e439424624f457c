# The TypeScript client sent null as {}

**Found by** an independent tester (a model), working on the clients.

**How it showed.** `call("equip", null)` was saved with the argument `{}`.

**Cause.** The default for a missing argument was applied with `??`.

**Fix.** Only `undefined` is missing.

**Test.** "null is an argument".

**Cost.** None.
