# A pipelined call refilled its player's allowance

**Found by** an independent tester (a model), working on watches and limits.

**How it showed.** An entry served 3,200 calls of a player who may make 1,100. No release had it.

**Cause.** A call was charged as of its arrival. One that had waited behind a held read set the allowance's clock back, and those seconds were earned again.

**Fix.** Calls and births are charged as of their admission.

**Test.** `TestACallThatArrivedLongAgoRefillsNoAllowance`.

**Cost.** After a node's pause, a player's waiting calls count as one burst.
