# An owner judged all watchers of a slow read by the first one's run

**Found by** an independent tester (a model), working on clients and connectors.

**How it showed.** Two players watched a slow read of their own crops. The second saw changes only every 10 s.

**Cause.** Watchers queue behind a slow run before it is known whether that can be shared. At its end each was held if the result was the one that it had, whoever's the run was.

**Fix.** Only the first is judged by a run that asked for its caller. The others get runs of their own, and queue behind no more.

**Test.** The story "the time changes the result of one watcher of a slow read".
