# A drained buddy and a restart made backups partial

**Found by** an independent tester (a model), trying to break [the closing of streams](../deploys/deploy-loses-causal-adds.md). That fix had caused it.

**How it showed.** An edge was drained and switched off, and a neighbour was restarted cleanly. Backups of that neighbour's groups were partial, and deletes were refused.

**Cause.** A stream that an earlier run has left needs the word of all its buddies, since the restarted disk may be an old copy. A site kept a drained buddy, and a clean stop left its streams open.

**Fix.** A site ends its stream when a buddy begins to drain, and opens another. A clean stop closes the idle sites.

**Test.** The simulator's stories "a buddy is drained and stopped, and then its site's process is killed" and "a buddy is out, and its site is restarted cleanly".

**Cost.** A drain sends its neighbours' causal calls to their owners for a moment, and a clean stop may take 0.3 s longer. After a *crash* of a site, or a stop with over 4,096 sites, a buddy that is out still holds up those groups.
