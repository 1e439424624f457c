# A node that booted alone with a wrong clock refused good tokens

**Found by** an independent tester (a model).

**How it showed.** In the simulator, an edge that boots while cut off, with its clock three hours ahead, stops waiting for the time and goes by that clock. An API server over such a node answered 401 to a token with an hour left. A clock that is behind did the same to a token's `nbf`.

**Cause.** [The check of a token waits for the time](guesses-of-the-time-end-keys.md), but only as long as calls do. A node that is cut off must go on with a guess, and the check took that for the cluster's time.

**Fix.** While its time is a guess, a node answers 503 to a token that is out of date by it, so the client tries another entry.

**Not chosen.** To wait until the node is sure would stop a cut-off site whose clock is right. To accept the token would let any ended one in.

**Tests.** `TestNoTokenIsRefusedByAGuessOfTheTime`, and the story "an edge boots alone with its clock ahead, and knows that its time is a guess". Neither runs real processes.

**Cost.** A token that has really ended gets 503 there too. A client that doesn't know its token's end renews it only once another entry refuses it.
