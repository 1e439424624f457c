# One call hung a node that lacked the module of a postponed migration

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A migration was postponed and then dropped, and the group moved to an edge that had never fetched that version. Once the absent site was back, a call kept the edge in one turn for good. Its memory grew by 20 MiB a second.

**Cause.** The owner began the migration and then served the call again, within the turn. The migration was refused, since its module wasn't loaded, and nothing noted that. The load could begin only after the turn.

**Fix.** The owner first makes sure that the migration can run. If not, the call gets that answer, and its entry sends it again.

**Test.** The simulator's story "a dropped migration falls to an owner that has never loaded it", which failed without the fix. Every simulated node now has a limit on a turn's steps, so any such loop fails its test and doesn't hang it.

**Cost.** None.
