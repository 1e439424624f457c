# Two dead edges make every backup partial (open)

**Found by** an independent tester (a model), working on backups.

**How it showed.** An edge had minted a name, which was never used. It and its neighbour were killed. `backup` exited 1 with `trade/*`, though every group answered.

**Cause.** Two edges may bear a group under a minted name, and answer its calls, before any regional hears of it. If both then fall silent, the other nodes hold exactly what they would if the name were unused.
So while such births are allowed, no backup can be called whole: it would sometimes lack an acknowledged write.

**What was considered, and not built.** A lease on bearing unlisted groups, with a report at each renewal, leaves the same doubt for edges that die within a lease, as these do. Having a first call wait for a regional would end the doubt.
It would also end births beside a cut, and the quick first call that minted names exist for.

**What holds.** The backup says that it is partial, and [a restore of it](partial-restore-empties-old-groups.md) empties nothing that it couldn't list. `remove --dead` ends the doubt for edges that are gone.
