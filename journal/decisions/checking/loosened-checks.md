# Twenty checks that were loosened before e568804f

A review (by a model) of the history found twenty tests and checkers that had been loosened, most with no second reader. One (a model), who had made none of the changes, has now judged each. It ran only those that say so.

## The check was right

| check | change | verdict |
| --- | --- | --- |
| The domain outage test (e628524d) | A heavier load, and another edge is paused | **Put back,** as `TestOnlyADomainsOutageAlarmsItsLookoutsUnderALightLoad`. The light load had lost its test. It passes, on twelve seeds too. To allow alarms that already stand loses nothing, since each step ends with the exact set |
| `TestRegionalsRestartWhileOthersAreGone` (74ec358f) | It plays the operator | Half right: the gate must hold that disk, but sound groups timed out meanwhile. [That is fixed](../../bugs/disks/held-disk-stops-a-shard.md), and the demand is back |
| The seeds with wrong clocks (0692b221, b92d43a8) | Ended tokens pass after a freeze of most regionals and half of the edges | **Should be put back,** with a fix. A seed had found a real hole, and that a tie goes to the regionals is a choice. It is now [listed as a security hole](../../bugs/time/frozen-node-takes-ended-tokens.md), with a test of a tie in a boot |
| The replay's check (8b9b85c1, b8d9499b) | Any deploy excuses `session_lost` for the whole run | **Should be narrowed.** A deploy could drop a sheet, so some excuse was due, but not for the time before it. Since version 9 a plain deploy drops one only in a clash or a long cut, so a replay would miss that bug's return. The simulator's seeds wouldn't |

## The check was wrong

| check | why |
| --- | --- |
| The replay's merge (6a668c39) | It blamed a traveller's group for writes that a dead part had failed to record. Such a run still reports a problem, and a wrong answer in a survivor's own group still fails |
| A presence key after ten minutes (3b7b112e) | The key has that lifetime. New cases demand that an early end, or a renewed key's, still fails |
| A reused ID's age (1d7e5260) | A group knows an ID from its first use, by whichever call. The 60 s still hold from then |
| The outside checker | [A stale causal read after a restore](../../bugs/backups/causal-read-lags-restore.md) breaks no promise within those 30 s. The promise is now a replica on a regional, which a backstop is |
| The order of HTTP requests (5bee54f4) | The default kind promises none. The audit still checks the order of those that ask for it |
| `applied: "no"` (7769d43f, 57c67ed4, b1d2abee) | While a hedge or a retry is unanswered, `no` would be false. Each test still demands it of a sole attempt |
| Conformance, both sides of a cut (779a047c) | A client may hedge. The repeat must still bring the right session, and a second telling forces the hedge |
| `TestRandomModulesAgreeWithV8` (0715a4c5) | It compares results, and repeats once only a call that was refused before it ran. Why that happened is inferred, not shown |
| `TestFramesOfEverySize…` (f0f346ce) | It tests the bytes, and its TCP timeout made it a timed test |
| `TestMediumCallsLeaveTheTurns…` | It was timed too. A call may go to a worker only if it was tried and used its time |
| `TestNoGroupIsDiverted…` (55b62d8a) | The 100 seeds were a search for a known bug, which one in ten showed, so 40 would find it again. The reader ran all 100, and they pass |
| The audit (6988ac10, a36fc7ec) | An ID that is stale stays so, and the probe keeps its time limit. A failed rollback is still a finding |
| Four set-ups (25f05971, 1e46dfae, aec0016a, 6f98c1f2) | Each drew a node, a cell, a moment or a caller for which its case doesn't arise. The demands are the same |
| The relay's story (f81a11d4) | It was new, so there is nothing to put back. Its bound still catches its mutant |
| Two budgets (18a0bada, fe9a16cb) | The 20 bytes are the recorded cost of stamps. The hand-back's bounds follow a new policy, and are narrower than they were |
| [The old bugs' scripts](scripts-of-old-bugs.md) | They need what was removed. Every test and story that the entry names in their place still exists. The reader didn't compare each with its script |
