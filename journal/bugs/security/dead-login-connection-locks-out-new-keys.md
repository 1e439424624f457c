# One dead connection to the login service locked out new keys

**Found by** a reviewer (a model), reading the code against what it relies on.

**How it showed.** A relay before the login service went silent on its open connections, and served new ones. Tokens of a new key got 503 for 21 minutes.

**Cause.** Over HTTP/2, a request that times out resets only its stream, so each fetch took the dead connection again.

**Fix.** A fetch has a connection of its own. Health pings would also end a dead one, but only after fetches had failed on it, and a node usually fetches once in five minutes.

**Test.** `TestADeadConnectionSpoilsNoLaterFetch`.

**Cost.** A handshake for each fetch.
