# After an app woke, moves and minted names failed as unauthenticated

**Found by** an independent tester (a model), working on the clients.

**How it showed.** An app was suspended past its token's end. Its first `moveTo` or name failed, though its token source worked.

**Cause.** Only calls were tried again after a 401.

**Fix.** Every other request waits for a new token, and is made once more.

**Test.** `TestARequestBesideCallsOutlastsItsToken`, and "a phone whose token has ended renews it for a move and for a name".

**Cost.** None.
