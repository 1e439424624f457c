# A token's check outlasted the call's timeout

**Found by** an independent tester (a model), working on tokens.

**How it showed.** With the login service hanging, calls with a timeout of 0.3 s were answered after 5 and 9.5 s.

**Cause.** The check waited for a fetch of the keys, or a read of the root, with no deadline. The call's time began only afterwards. A read with `Tagalong-After` ignored its timeout altogether.

**Fix.** The wait ends at the call's deadline, with 503, and the fetch goes on by itself. The check counts towards the timeout. On a WebSocket a renewal holds up later records for 2 s at most. A held read keeps a timeout that it names.

**Test.** `TestACallEndsWhileItsTokenIsStillBeingChecked` and `TestAHeldReadKeepsItsTimeout`.

**Cost.** A held read that names a timeout under 13 s is held for less than 10 s.
