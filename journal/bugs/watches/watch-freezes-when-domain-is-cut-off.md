# A watch froze while its entry's domain was cut off

**Found by** an independent tester (a model), working on the clients.

**How it showed.** The entry and the standby shared a domain, which was cut off for a minute. A watch showed nothing in all that time, in both clients, though the third entry was sound.

**Cause.** The two hear each other, and call the third silent. A failure made an entry suspect for 5 s, which is how long the next failure took. So the two took turns.

**Fix.** A client remembers, for each group, the last two entries that failed it with `no_quorum`, `timeout` or `stale`. It then prefers any other, whatever is said of it. A watch's result counts as service, so the third entry is then believed. A watch leaves an entry that is called silent if no first result comes in 5 s.

**Test.** `TestAWatchTriesEveryEntry`, `TestAWatchLeavesASilentEntryThatItHasTried` and `TestCallsThatFailTryEveryEntry`, and the same scenes in TypeScript.

Leaving after one failure was dropped on paper: in an ordinary takeover it would send the next call to the paused entry.

**Cost.** A watch still waits for two failures, about 20 s. A group that is out everywhere has an entry tried that really is silent. A causal watch stays at its cut-off site, which answers it.
