# The App Store's `Retry-After` always meant five minutes

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** That service gives a Unix time in milliseconds. A purchase check with a deadline of 30 s was never sent again after one 429.

**Cause.** The number was read as seconds.

**Fix.** A number of 13 digits or more is such a time.

**Test.** `TestEachFormOfRetryAfter` and `FuzzRetryAfter`.
