# A newer token hid that a session named an undone write

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A token that a restore had undone got `session_lost` by itself, and 200 when joined with a newer one.

**Cause.** A join kept only the later state, which after a restore no longer holds the earlier.

**Fix.** [Each token is judged by itself](old-session-replaces-newer.md).

**Test.** `TestEachOfACallsTokensIsJudged` in `state`, and `TestAnAddedTokenStaysApartUntilACallHasCarriedIt` in `client`.

**Cost.** See that entry.
