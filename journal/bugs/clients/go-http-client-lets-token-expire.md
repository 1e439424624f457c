# A Go client on plain HTTP never renewed its token in time

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Calls failed as `unauthenticated` each time that the token ended.

**Cause.** Only a socket's Welcome said when the token ends.

**Fix.** Without that word, the client reads the end from the JWT.

**Test.** `TestAPlainClientRenewsItsTokenUnrefused`.

**Cost.** None.
