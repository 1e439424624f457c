# A request that was answered with 101 never ended

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** An endpoint answered `101 Switching Protocols`, and kept the connection. Most requests were neither failed nor sent again, even once the URL was corrected.

**Cause.** After a 101, `net/http` gives the bare connection as the body, and the request's context no longer ends it. Every later attempt joined the one that was reading it.

**Fix.** No body is read below 200, so the attempt fails with its status. The fetch of login keys reads only the body of a 200.

**Test.** `TestASwitchOfProtocolsEndsTheAttempt`.

**Cost.** None.
