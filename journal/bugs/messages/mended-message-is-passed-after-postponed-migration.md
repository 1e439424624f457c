# After a postponed migration, a mended message wasn't retried

**Found by** an independent tester (a model), trying to break [the closing of streams](../deploys/deploy-loses-causal-adds.md). That fix had caused it.

**How it showed.** A deploy mended a failing message while a site of its receiver was cut off. After the heal the message waited out its backoff, and a later one passed it.

**Cause.** The retry after the deploy ran the old code, and its failure was put down to the new version. We had done that on purpose, since a failure of an earlier version is retried at once, again and again.

**Fix.** A message that the old code fails on gets no outcome while the migration is postponed, so it keeps its place. A postponed migration makes its group's failed timers due.

**Test.** The simulator's story "a deploy mends a message and a timer while a site holds up its migration".

**Cost.** Such a message holds up its sender's later ones to that group until the migration has run. If it is its first failure, `failed` doesn't list it until then.
