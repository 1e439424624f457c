# Over plain HTTP, a redial kept a call from its third entry

**Found by** a rare failure of `TestCausalAnswersHoldNoCallInACutOffDomain/http` on a busy machine.

**How it showed.** Two entries were cut off together, and answered only causal calls. A strict call of the Go client waited out its 20 s, though the third entry was well.

**Cause.** A call could have three attempts open. If its entry was silent for the first 50 ms, it was hedged at the standby. Causal answers then kept the client from attaching the third entry,
so the redial after a second went to the first again, and was the third attempt.

**Fix.** The limit counts entries.

**Test.** `TestARedialLeavesRoomForTheThirdEntry` brings that order about. The first test didn't fail again in 144 runs, twelve at a time on four cores.

**Cost.** A call over plain HTTP may have four attempts open, as it already could when the redial came last.
