# A script couldn't declare a life span of 105 days

**Found by** an independent tester (a model), working on scripts.

**How it showed.** The deploy was refused for a malformed manifest.

**Cause.** So many nanoseconds pass 2^53, and the SDK writes such a number with an exponent, which Go doesn't read as an integer.

**Fix.** The manifest has them as a `bigint`.

**Test.** `TestAScriptMayDeclareTheLongestLifespan`.

**Cost.** None.
