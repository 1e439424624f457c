# A node that started with a wrong clock believed it too readily

**Found by** a tester, on real processes with a shifted clock for each. All three came with [the cluster's own time](../../decisions/bounded-and-causal/cluster-time.md); the third release passes each.

| how it showed | cause | fix |
| --- | --- | --- |
| Two edges, with clocks three hours ahead, restarted while cut off from the regionals. A ten-minute key ended, its timer rang, and after the cut the group's `Now` fell by three hours. A third edge beside them had kept the time | A guess went by most of the clocks in reach, and a kept time was only one vote. The stored correction was gone too | A guess never passes a time that a peer has kept. The floor also notes how far the node's clock was ahead, and a guess allows for that |
| Every clock stepped back 8 s, and every node then restarted, one regional with its clock three hours ahead. The whole cluster went three hours ahead | The time was still on its way back, so the right clocks were below the floor, and only the wrong one had a vote | A clock that the time could have been following votes for the floor |
| An edge with its clock ahead refused good tokens with 401 for 20 to 260 ms after each of 10 starts | Calls waited for the time, but the check of a token didn't | It waits too, and answers 503 at the call's timeout |

What the last run knew of its clock holds back only a guess. If the clock has been put right meanwhile, that guess is late until a regional is heard, and nothing is lost.
As a vote it could leave the cluster behind until an operator acts.

**Tests.** The stories of `guesses_test.go`, each with its mutant, and `TestNoTokenEndsByAClockThatIsYetToBeChecked`.

**What is left.** Clocks that go ahead as their machines boot, with no node in reach that kept running, [look like a long stop](wrong-clocks-end-keys.md). That holds for cut-off edges too.
If all other regionals' clocks are far behind after a restart of all, one clock still decides: it may be the only one with a battery.
