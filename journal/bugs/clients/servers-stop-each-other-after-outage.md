# Game servers turned each other's writes back long after an outage

**Found by** an independent tester (a model), trying to break the fix of [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md). No release has it.

**How it showed.** 200 servers that made their own IDs each wrote one group ten times a second. After a cut of 10 s they saved under half of their writes for 35 s.

**Cause.** After 32 failures a client stopped all IDs, and all servers are one caller. One such write passed in each round trip, and turned the others back. Meanwhile each server gathered 32 more failures. The fix's author had reckoned with that, and wrongly put it at a load too high to matter.

**Fix.** A client names up to 512 IDs, over several attempts. The owner stores an attempt's stops even if it turns that attempt back, so all servers are rid of theirs at once.

**Tests.** The story "a write arrives after the next one has stopped it among many", and the conformance story "a write stops the repeats before it, however many have failed".

**Cost.** A server's first write after an outage takes a round trip for each 32 failures, and 16 at most.
