# A node that ran itself again would have stopped over a bad certificate

**Found by** an independent tester (a model), reading the change that frees a failed store.

**How it showed.** It was read, and not shown on real processes. After its store fails, a node runs its program again. With a bad HTTPS pair on disk, that start would exit.

**Cause.** Only the old image held the last good pair.

**Fix.** The node runs itself again only if the pair loads. Otherwise it goes on as it is, and logs why.

**Test.** `TestANodeDoesNotRunItselfAgainBesideACertificateThatWouldStopIt`.

**Cost.** Such a node keeps the failed store's memory until it is restarted.
