# One lost session failed every call in flight

**Found by** an independent tester (a model), working on the clients.

**How it showed.** After a restore, all 20 calls in flight failed with `session_lost`, where the manual says one.

**Cause.** Each call that had carried the old session reported the loss anew.

**Fix.** A call whose session has been mended since it was sent goes again.

**Test.** `TestOneLostSessionFailsOneCall`, and the same scene in TypeScript.

**Cost.** None.
