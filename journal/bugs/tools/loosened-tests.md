# Tests that had been loosened after they failed

A review of the history (by a model) listed ten. A maintainer who had written none of them put each first form back, or checked that its bug has a test.

| test | had been changed | now |
| --- | --- | --- |
| `TestRegionalsRestartWhileOthersAreGone` | to excuse a group that awaits a destroyed former voter | The system is fixed, and the excuse is gone |
| `TestAGroupPastEveryLimitIsSavedRestoredAndMoved` | so that an import which is cut short needn't say `applied: "no"` | [Fixed](../backups/failed-import-creates-group.md), and demanded again |
| The simulator's timers | to end when they fired under a clock that was ahead | [Fixed](../time/timer-sleeps-after-wrong-clock.md), and they go on |
| A starved edge's groups come back | from 35 s to 75 | [Fixed](../serving/diverted-groups-return-late.md), and 35 s again |
| `TestLostPacketsMakeFewCallsLate` | from a loss of 2% to 1% | Both are tested. At 2%, 27 seeds had 0 to 6 late calls, where 17 are allowed |
| `crowdShares` | not to count a causal group's first round | All four rounds count. The first form passed 300 takes with no fix aimed at it |
| `TestOverloadIsRefusedWithinTheBudgetAndPasses` | to demand refusals only of writes | Of reads too. Ten floods of reads each had over 4,000, on a busy machine. In three of them some calls still timed out, 3% at most |
| The closed loop after an overload | to pause before its second loop | Both forms are tested. See below |
| The outside check's cut-off site | not to demand writes after a restart | The bug is [open](../causal/causal-limits.md#a-site-that-restarts-while-cut-off-takes-no-writes), with an expected failure. The check is unchanged |
| The outside check's `crowded` | from 2,000 causal groups to 600 | The same, for [a node that is full of copies](../causal/causal-limits.md#a-node-that-is-full-of-copies-refuses-other-groups-when-it-is-cut-off) |

**The closed loop.** Without the pause, the second 500 callers arrive while the first 500 still wait. The test's name says 500, so the pause was right. Even with it, 7 seeds of 124 failed, [for a reason that is now fixed](../serving/pace-makes-its-own-overload.md).
Without it, 2 seeds of 60 still fail. In the one that was traced, 819 calls waited at a node that was starting 750 a second. Calls that take a second are overload by the documented rule, so that refusal is no bug. The other wasn't traced.
