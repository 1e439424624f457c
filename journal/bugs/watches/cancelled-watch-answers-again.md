# A cancelled watch sent one more result

**Found by** two independent testers (models), working on the protocol and on the clients.

**How it showed.** A client cancelled a watch, and later used its tag for another group. The first group's next result came under that tag.

**Cause.** The read that was held at the owner went on, and its answer was sent with no look at who had the tag.

**Fix.** A result is sent, under the socket's lock, only if the tag is still the watch's.

**Test.** `TestAWatchSendsNothingOnceItHasLostItsTag`, for a cancel and for a watch that replaces another.

**Cost.** None.
