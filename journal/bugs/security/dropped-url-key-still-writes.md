# An owner couldn't refuse a key that the login service had dropped

**Found by** a developer (a model). It is what [the owner's check of logins](ended-login-commits-strict-writes.md) left.

**How it showed.** A key was dropped from the list at `jwks_url`. An entry that had yet to fetch the list, or couldn't, let its tokens in, and an owner that had fetched it ran their writes.

**Cause.** Fetched keys counted only by their URL, since an owner that lacks a key can't tell a dropped one from a new one.

**Fix.** It can by the dates. From cluster version 9 a call carries a hash of its key, and the second by which its entry had seen that key. The owner sends the call back if a fetch of its own began later, and lacked the key. Both then fetch again, at the usual pace. So the entry soon answers 401 itself, and an owner that was shown an old list, or has a wrong clock, refuses only until that fetch.

To remember which keys a node has seen dropped would need no dates, but an owner would forget them at each start.

**What holds otherwise.** A key passes until some node on the call's way has fetched the list, which takes five minutes at most.

**Cost.** 8 bytes on a forwarded call, and an allocation where it is decoded, in games that use `jwks_url`.

**Test.** `TestAnOwnerRefusesAKeyThatTheLoginServiceHasDropped`, which failed without the fix.
