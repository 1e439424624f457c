# A large message in fragments still had only 30 s

**Found by** an independent tester (a model), trying to break [the fix for slow uploads](socket-cuts-slow-upload.md).

**How it showed.** An argument of 1 MiB, sent slowly in fragments, closed its socket after 30 s.

**Cause.** The time went by the bytes that had come, and those stayed under 1 MiB until the end. The fix's test had sent them all in the first fragment.

**Fix.** Every large message has the time of the largest.

**Test.** `TestALargeMessageHasAsLongAsABodyOfItsSize`, which now pauses halfway.

**Cost.** Any large message that stalls may hold its memory for 90 s.
