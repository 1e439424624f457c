# The refused repeat of a client's first call landed last

**Found by** an independent tester (a model), trying to break the fix of [refused-own-id-blocks-later-writes](refused-own-id-blocks-later-writes.md).

**How it showed.** A player's first call to a group was a local write. Its app closed, and repeated it in the next cell. That was refused, and the next write saved. After the cut, the first write replaced the second.

**Cause.** A call counts as a repeat if a session was added after its ID was made. This write had seen nothing, so closing reported an empty session, and adding that did nothing.

**Fix.** An empty session counts like any other. Closing never reports one either, since a program might skip it.

**Test.** The conformance story "the repeat of a client's first call is settled too".

**Cost.** None.
