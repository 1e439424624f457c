# A Go client retried at an entry that its pool knew to be out

**Cause.** A pool [tells only its waiting clients](../../decisions/outages/telling-clients.md) of an outage. One that was backing off, or held unsaved writes, had no attempt open, and so heard nothing. Saving took about a second longer.

**Fix.** A client catches up on notices before a retry, and before a pass of its unsaved writes.

**Test.** `TestAClientBetweenAttemptsHeedsANotice`.
