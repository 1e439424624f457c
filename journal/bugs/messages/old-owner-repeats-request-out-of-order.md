# A group's old owner sent a finished request again

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A group moved while its first request was at the service. The service got 1, 2, 3, and after ten seconds 1 again.

**Cause.** The regional answered only the last call that had joined a request. So the old owner's router repeated its own, and nothing checked that it was still wanted.

**Fix.** Every entry that has joined gets the answer. And the regional [asks the group first](paused-regional-sends-undone-request.md), so a repeat is harmless.

**Test.** The story "a late copy of an errand reaches its regional after the next request is done".

**Cost.** That of the other entry.
