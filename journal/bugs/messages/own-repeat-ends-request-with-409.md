# A function heard 409 for a charge that succeeded

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** A service took 13 s over a charge. The regional gave up after 10 s and repeated the request, and the service answered the repeat with 409, as the draft standard for `Idempotency-Key` has it. That ended the request.

**Cause.** Every 409 counted as the service's answer to the request. But there are four ways to a repeat: a retry after a failure, a new owner, the router's trying another regional, and `net/http`'s own resending on a broken connection. Only the first leaves a trace in the group.

**Fix.** A 409 ends a request at once only if its attempt is surely the first: this owner wrote the request in its present term and has not posted it, no other attempt of the router's is unanswered, and the library wrote it once. Any other 409 is a failure, and is listed and retried. It ends the request when it comes again after a backoff of a minute or more.

**Not chosen.** Going by the stored failure alone misses three of the four ways. Never ending on a 409 after a repeat would retry for ever at a service whose true answer is "that exists already".

**Test.** The stories "a service refuses the repeat of a request that it still works on", "a request is repeated after its owner or its regional has failed" and "a conflict that outlasts any attempt ends a request", and `TestAConflictWithTheLibrarysOwnRepeatIsAFailure`.

**Cost.** A true 409 that follows a retry or a move reaches its function about two minutes late, or as status 0 at a deadline before then. A service that works on one request for longer than that can't be told from one that refuses it.
