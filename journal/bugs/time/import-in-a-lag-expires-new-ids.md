# An import while the time lags expires new request IDs

**Found by** a developer (a model), by reading. A second reader (a model) showed it in the simulator.

**How it shows.** After a power cut of a minute, a cut-off site takes a put under an ID from a right clock, and hands it in. The group is exported and imported. Ten seconds later a new write, whose ID is dated by the cluster's time as a client's is, gets `request_expired`. With no lag it is saved.

**Cause.** An import drops the stamps, which alone make the repeat of a replaced write harmless. So it expires every ID up to the latest that a sheet has brought (`horizonWithoutStamps`). That one is ahead of the cluster's time by the lag.

It ends when the cluster's time has passed that ID. Nothing runs twice, but the promise that no ID expires within 60 s is broken, and the caller is told that its write may have run.

**To try.** Keep a note of each listed ID that is ahead of the time, and raise the horizon only to the time. Nothing has been built.

**Test.** `TestAnImportAmidALagExpiresNoNewID` is expected to fail.
