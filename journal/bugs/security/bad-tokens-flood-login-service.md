# Bad tokens made every node fetch the login keys once a second

**Found by** a reviewer (a model), by reading.

**How it showed.** A token that no key fits makes a node fetch, past all caches. With 1,240 nodes, anyone could send the login service 1,240 requests a second, whatever its `Retry-After` said.

**Fix.** After a burst of 20, a node fetches once in 10 s: 80 fetches in ten minutes of bad tokens, where there were 600. It obeys `Retry-After`, but for five minutes at most, so that a withdrawn key still ends in time.
A token that would have to wait past its timeout gets 503 at once. It can't get 401, since its key may be new.

A wait that doubles without a low ceiling would let bad tokens keep a new key out for that long. A token's `iat` could show that the last fetch was recent enough, but login services backdate it.

**Test.** `TestBadTokensCostTheLoginServiceLittle`, and `TestNobodyWaitsForARunThatIsHeldPastTheirDeadline`.

**Cost.** Beside a stream of bad tokens, or after an outage of the login service, a new key may take 10 s to be accepted, not one.
