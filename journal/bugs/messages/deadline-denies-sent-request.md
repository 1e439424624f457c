# After a restore, a function is told status 0 of a request that had succeeded

**It breaks no promise.** Found by a review (by a model) of [the decision on deadlines](../../decisions/messages-and-backups/requests-that-go-alone.md).

**How it shows.** A backup has a request with a deadline, which then succeeds. The restore brings it back, and holds it until its deadline has passed. The response's method gets status 0.

**Why that is right.** Status 0 says that no answer is known, and denies nothing. [The guide](../../../docs/guide/requests.md#a-deadline) says that the service may still have received a request that was given up. The same happens with no restore, if an answer is lost just before the deadline, so every function must bear it. The method still runs once in the history that counts: the restore has undone the run that heard of the success.

A request whose outcome must be known takes no deadline. It then goes again after a restore, under its old key.

**Test.** The story "a deadline passes while a restore holds requests".
