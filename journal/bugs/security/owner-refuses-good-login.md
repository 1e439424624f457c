# An owner answered a good login with 401 after its keys had moved

**Found by** a tester (a model), who changed the players' settings under load.

**How it showed.** The same keys went from `jwks` to `jwks_url`, or back. Calls that were on their way got 401, "it has been rotated or removed", though both settings took the token.
Over 60 such changes beside cuts and pauses, 145 of 6,805 writes were refused. A client with a fixed token gives up on a 401. No write was lost or wrongly reported, and plain rotations refused no good token.

**Cause.** [An owner refuses a signer that its later settings lack](ended-login-commits-strict-writes.md). A signer includes where its key comes from, so one token can have two. The owner never sees the token, and its entry passed the guess on as a verdict.

**Fix.** The entry turns an owner's refusal of a player into 503 `no_quorum`, which clients retry. It checks the token again before it answers, as ever, so the answer is 401 once its own settings refuse it. The owner still runs no such call.

To leave the key's source out of the signer would let a write commit under a login service that had been replaced.

**Test.** `TestOnlyTheEntryTellsAPlayerThatATokenIsRefused`.
