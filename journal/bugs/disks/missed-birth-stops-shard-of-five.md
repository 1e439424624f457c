# A voter that had missed a birth, and had booted, couldn't stand in for another

**Found by** an independent tester (a model), working on the core.

**How it showed.** A regional was down while shards were born, and their owner restarted meanwhile. Later `status --can-lose` passed for two others. Without those, a tenth of all births timed out.

**Cause.** Only the owner's memory knew that the voter had no replica. One that is first made after a boot needs a survey, which can't do without two voters.

**Fix.** The owner [stores a debt](../../decisions/outages/stored-debts.md), and pays those of births first. After a restart it holds an election for that. Meanwhile it is under strength, and `--can-lose` doesn't count on that voter. A node that has debts to a lost backstop also has it replaced, though it may never have heard from it.

**Not chosen.** To keep the group unsettled until every first voter holds it. All its voters would wake every 3 s for as long as one is out.

**What is left.** Replicas that an earlier release left out are made at their group's next call.

**Test.** The stories "a voter misses a birth, and the owner restarts before it is back" and "an operator asks which nodes can be lost while a voter has yet to hear of a birth".

**Cost.** After a restart, up to 320 elections a second in each lane, for groups that have debts and no other owner.
