# `--can-lose` counted on a node that could not vote yet

**Found by** an independent tester (a model), working on operators' tools.

**How it showed.** Just after an edge had booted, `status --can-lose` passed for two others. When those were stopped, most groups got `no_quorum`.

**Cause.** After a boot a voter among five needs a survey, which needs the other voters. The count knew nothing of surveys or floors.

**Fix.** The count also asks each node that is surveying, or has a floor to reach. In the groups that it has yet to confirm, it counts itself and all other such nodes as out. Before cluster version 9 they count as out in every group.

**Not chosen.** To do that always. Beside a dead edge a survey may not end, and a rolling restart would wait for good.

**Test.** The story "an operator asks which nodes can be lost beside one that has booted, and awaits its survey".

**Cost.** Each such node reads its replicas' records twice for each count.
