# A write in flight made a takeover miss 50 ms

**Found by** a maintainer, in the simulator, after [another cause](successor-ignores-verdict.md) had been removed.

**How it showed.** An edge went out a few milliseconds after a write to one of its groups. That group's first answer at the standby took about 63 ms, where the others' took 30. No answer was wrong.

**Cause.** Only some seats held the write. A voter without it couldn't apply the successor's bid, so the successor had to win first and then catch that voter up. If both voters lacked it, it asked the far seats too.
This was commoner than its name: one of the two voters gets every write at leisure, so it lacks those of the last 100 ms, and in a busy shared group there always is one.

**Fix.** A promise shows the voter's base. The candidate answers one that differs with the same bid again, which now carries the missing steps from its history, or else the whole state if that is under 64 KiB.
It names the same stamp and the same state, and the voter accepts it only after seeing a quorum's promises, as before. So the election has no new rule. It costs one more one-way trip.

We didn't put the last steps into every bid: few need them, and a small group keeps none.

**Tests.** `TestAnOutageJustAfterAWriteIsHiddenAsSoon` and `TestATakeoverIsOnTimeThoughAVoterMissedTheLastWrite`. Both fail without the fix.

**What is left.** A successor that is itself behind still passes the call to a voter that isn't.
