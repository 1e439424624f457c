# A session from before a restore made a client forget its own writes

**Found by** an independent tester (a model), working on the clients.

**How it showed.** After a restore into a new cluster, a client wrote, was handed an older session, and moved. It read the value from before its write.

**Cause.** Of two tokens from different lives of a group, the later in the list replaced the earlier.

**Fix.** A call carries each of its tokens to where it is judged, and those of the present group are joined there. The Go client keeps an added token apart until a call has carried it.

**Test.** `TestEachOfACallsTokensIsJudged` in `state`, and `TestAnAddedTokenStaysApartUntilACallHasCarriedIt` in `client`.

**Cost.** A call may bring 256 tokens at most, and all of them travel with it. Past 64 added tokens with no call between, Go merges the oldest.
