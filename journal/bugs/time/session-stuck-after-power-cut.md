# After a power cut, sessions from an edge that ran on are refused

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** A session had seen a key end at an edge that ran through a power cut of the rest. For 72 s after that, its reads, writes and flushes failed everywhere.

**Cause.** Its token has the date up to which it has seen keys end, by the true time. Every node waited until it had removed all keys that end before then, and the cluster's time lagged.

**Fix.** From cluster version 9, a flush and a blind write go on at the owner, and their entry keeps the date in the token. So a player's position is saved and shown to others. **Reads, and writes that read, still wait.**

**Why reads wait.** The group has keys of two kinds that end before the date: those that the session has seen end, and those that were put since. A key doesn't say when it was written, so no node can tell them apart.

| way | what it breaks |
| --- | --- |
| Ignore the date | The session sees an ended key again |
| Remove the keys up to the date | A false token ends others' keys, and so does a true one |
| Hide them from that session | It misses its own new write |
| Say `session_lost` | The clients report saved writes as lost |

The site itself knows which keys it has shown as ended. It could tell the owner, which would remove them and remember that. That needs a new message and a stored record for each site, and was not built.

**Cost.** A token may keep its date for 10 s longer.

**Test.** The story "a session has seen a key end ahead of a time that lags". `TestASessionThatHasSeenKeysEndAheadOfTheTimeReads` is expected to fail.
