# An idle client forgot which IDs it had to stop

**Found by** an independent tester (a model), trying to break the fix of [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md). No release has it.

**How it showed.** A repeat failed, and the client's next write to that group came twelve minutes later. The first attempt, which a paused entry had held, then replaced it.

**Cause.** A client drops what it knows of a group that has been idle for ten minutes, unless a write is unsettled. Stops didn't count as such.

**Fix.** They do, in all three clients.

**Test.** `TestAnIdleGroupKeepsItsStops`, for the Go client.

**Cost.** A group whose last write failed under the program's own ID stays in the client's memory.
