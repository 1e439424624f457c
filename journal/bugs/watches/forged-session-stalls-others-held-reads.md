# A forged session made others' held reads time out

**Found by** an independent tester (a model), working on access.

**How it showed.** In a causal group of a strict function, one player's token claimed a far later position. Another's held read missed the next write, and got 504.

**Cause.** Watchers share their first one's read. That carried its past and its route, which weren't part of what the watchers had to agree on.

**Fix.** The route is now part of that. A shared read carries no past unless all have the same, and if the group then proves causal, the first watcher reads again like the others. A read with an order is never shared.

**Test.** The story "the first of a crowd has a forged session".

**Cost.** Watchers with different routes share no read, as for one round after a move.
