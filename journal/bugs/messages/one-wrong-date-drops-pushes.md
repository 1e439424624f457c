# One regional with a wrong date dropped its share of the pushes

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** With one regional's date two hours behind, 15 of 40 pushes ended with 403, and their signatures were as old.

**Cause.** The sender dated tokens and signatures by its machine's clock, which may be wrong. So did the library for Google's service accounts, and the checks of certificates and of `Retry-After`.

**Fix.** The node gives the sender the date with each request: the cluster's time, plus its lag after a power cut. All five go by that. A service account's assertion is now signed as Apple's token is, since the library takes no clock.

**Test.** The story "a request is signed by a regional whose date is wrong", and `TestTokensAndSignaturesHaveTheGivenDate`.

**Cost.** A regional that doesn't know the time sends no request until it does.
