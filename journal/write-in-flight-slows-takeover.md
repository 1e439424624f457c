# A write in flight makes a takeover miss 50 ms

**Found by** a maintainer, in the simulator, after [another cause](successor-ignores-verdict.md) had been removed.

**How it shows.** An edge goes out a few milliseconds after a write to one of its groups. That group's first answer at the standby takes about 63 ms, where the others' take 30. No answer is wrong.

**Cause.** Only some seats hold the write. The successor's bid doesn't carry the call through, so it asks the far seats too and then writes, which is two more round trips.

**Open.** No fix was tried: it would change the election, to gain 30 ms for the groups that were being written at that moment.

**Test.** `TestAnOutageJustAfterAWriteIsHiddenAsSoon`, expected to fail.
