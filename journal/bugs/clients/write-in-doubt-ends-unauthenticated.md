# A write that may have run ended as `unauthenticated`

**Found by** an independent tester (a model), with the Go client over plain HTTP. All three clients did the same on the WebSocket.

**How it showed.** A write's token had expired. The client renewed it and sent the write again, to a node that then went out. At its timeout the write failed as `unauthenticated`.
The error did say that the write may have been applied. But a program that goes by the code logs in and makes a new call, which could count twice.

**Cause.** A call that runs out of time reports its last refusal, even one that has been cured since.

**Fix.** If an attempt may have run, a refused token is reported as `timeout`, with the refusal in the detail. A call whose attempts were all refused still ends as `unauthenticated`, so a login that is over shows at the next call.

**Test.** "a write in doubt ends as a timeout, though a token of its was refused" in the conformance suite, and `TestAWriteInDoubtOverHTTPDoesNotEndAsUnauthenticated`.

**Cost.** None.
