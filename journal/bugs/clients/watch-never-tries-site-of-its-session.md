# A watch with a stored session never tried the entry that serves it

**Found by** an independent tester (a model), working on the clients.

**How it showed.** An app restarted at a cut-off edge, added its session, and watched the group. It got no result and no error.

**Cause.** `session_behind` sent a group back to the entry that gave its token, and an added session has none. So the watch went back and forth between the sound entries.

**Fix.** In all three clients that error counts towards the group's detour. A detour now holds three entries, since a client may be attached to that many sound ones.

**Test.** The conformance story "a watch finds the cut-off site of an added session".

**Cost.** After two such errors in a row, a client opens a socket to a third entry.
