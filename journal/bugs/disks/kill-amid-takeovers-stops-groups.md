# A kill amid takeovers stopped every group that was shared with the absent node

**Found by** an independent tester (a model), checking records of clients' requests.

**How it showed.** An edge is killed, and its standby takes its groups over as they are called. The standby's process is killed meanwhile, and started at once. It then voted in no group of three that it shared with the first edge, even idle ones: 40 of 40 got `no_quorum` until that was back.

**Cause.** A bid's promises leave before they are synced. Each raised the node's one [watermark](../../decisions/outages/watermark.md) above its disk, and a disk that is short of that excuses nobody, since an absent peer may hold the only claim on the promise.
We had taken that for a few milliseconds in each takeover. But takeovers run back to back for a whole failover, which is just when a voter is out.

**Fix.** Each early promise is also logged in the machine's memory, as the claim that its hearers store. The next run makes the logged ones again in its first turn, before any frame leaves. It then has all that the absent peer could give back, so the watermark counts as whole.
Nothing else is said before its sync: an owner counts only synced copies, its own too.

The log has a page of 16 KB for each of the two syncs that can be awaited. It is a second file in `/dev/shm`, so that the watermark's file is as earlier releases read it. It counts only if it names the watermark's run and had room for every promise. Otherwise the start is as it was before.

**Not chosen.** Listing only the groups in doubt. Those are the busy ones, and they would have stayed stopped.

**Test.** The story "a process is killed as it takes over from a dead owner". The story "the other voter of a bid among three is killed before its sync" loses a write under the mutant "logged promise isn't made again".
`TestWhoIsExcused` has a log that is full and one that is lost. Its case "an unsynced promise" demanded that nobody be excused, which those two now do. `TestTheLogGivesBackThePromisesOfBothSyncsThatWereAwaited`.

**Cost.** 32 KB of shared memory for each node, and a copy of the group's name for each early promise. Promises that a page has no room for [wait for their sync](kill-amid-many-takeovers-stops-groups.md).
