# A large number arrived from a timer or a message as a bigint

**Found by** an independent tester (a model), working on functions.

**How it showed.** 2**60, given to `after` or `send`, arrived as the bigint 1152921504606847000. The handler then threw at every retry.

**Cause.** Only `put` wrote such a number with an exponent. Messages and timers used the form of results, which also turned a `Map` into `{}` and `NaN` into `null`.

**Fix.** Their arguments are encoded as stored values are, but may be absent.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "arguments".

**Cost.** An argument that can't be read back now fails the sender's call. Deployed scripts change only at their next deploy.
