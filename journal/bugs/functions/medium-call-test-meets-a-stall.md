# A test took a stalled attempt for one that was kept out of the turn

**Found** by `TestMediumCallsLeaveTheTurnsToOthersOnceTheirShareIsSpent`, once in a full run on a busy machine, and then at least five times in 300 with ten copies on one core.

**Cause.** In each, the call had been tried within the turn. Its thread then lost the processor for 2.7 to 21 ms, past the 2 ms that an attempt may take, so it rightly started again on a worker. The test looked only at whether it had gone to one.

**Fix.** The test's. A first call may end on a worker only if it was tried, and has used that time. All 300 runs then passed.
