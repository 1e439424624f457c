# Old login keys passed for fresh when the date was behind

**Found by** a reviewer (a model), by reading.

**How it showed.** A node that started with its date behind, and could not reach the login service, took saved keys of any age for another day.

**Cause.** A negative age counted as none.

**Fix.** The file is dated by the time that tokens go by, and one from the future is not used.

**Test.** `TestSavedKeysAreNotTakenForFreshWhenTheTimeIsBehind`.
