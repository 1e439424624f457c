# A call from an unlisted origin ran

**Found by** an independent tester (a model), working on the HTTP interface.

**How it showed.** A page whose origin had been taken off the list still wrote over plain HTTP.

**Cause.** The only guard was the preflight, which a browser may keep for two hours.

**Fix.** The node checks the origin of each request under a player's or a server's token. The admin's is exempt, for the console. A socket is closed when its origin leaves the list.

**Test.** `TestACallFromAnUnlistedOriginDoesNotRun`, and `TestASocketEndsWithItsOrigin`.

**Cost.** None.
