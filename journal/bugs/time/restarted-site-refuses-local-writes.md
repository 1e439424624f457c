# A cut-off site whose process restarted took no more local writes

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** After a stop of 12 s, 0 of 15 portable writes were answered.

**Cause.** A node that starts counts from its stored floor, so every right ID was over 10 s ahead of it.

**Fix.** Until it has the time, a node takes an ID up to its machine's count, or up to its own clock if that is within ten minutes of the floor.

**Cost.** A node whose clock is ahead may take an ID that is as far ahead, which locks its key for that long.

**Test.** The stories "a cut-off site's process is down for a while" and "a cut-off site restarts with a clock that has been set ahead".
