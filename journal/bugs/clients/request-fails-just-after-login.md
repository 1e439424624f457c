# A move or a minted name failed if its token ended just after a login

**Found by** reading the code, in search of [another failure](../security/token-ends-while-name-is-minted.md). A login library that keeps a token until it expires brings it about.

**How it showed.** In all three clients the request failed as `unauthenticated`, though the source had a good token by then.

**Cause.** A client asks its source once a second at most. Within that pause a refusal renewed nothing, so the [second attempt](woken-app-fails-unauthenticated.md) had no new token. Calls outlast the pause with their backoff.

**Fix.** Such a request waits out the pause, and asks the source again.

**Test.** The conformance suite's "a move outlasts a token that ends just after its login". A source that has only expired tokens for over a second still fails a request.

**Cost.** A source whose tokens are always refused is reported a second later.
