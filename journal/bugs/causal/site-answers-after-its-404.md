# An entry said that a group was deleted, and then answered from its copy

**Found by** an independent tester (a model).

**How it showed.** A causal group was deleted just after a takeover. A write at an entry got 404, and the same session's reads there then got the old state, for 2 s.

**Cause.** Only a renewal or an update dropped a copy, and a new owner doesn't know of the copies. Two more paths had the mistake. A site ignored its owner's news while a renewal was under way. And a cut-off site answered a repeat from its own record, though with no open stream nothing keeps its group from ending.

**Fix.** The router drops the node's copy, of either level, before it hands on an answer that says the group is deleted. News during a renewal brings another. A cut-off site answers a repeat only while it has an open stream.

**Test.** The stories "an entry passes on the news of a delete that its site has missed" and "a write is repeated at a cut-off site after its group's delete". The simulator's test of life spans under faults had been relaxed to excuse such repeats, and is strict again.

**Cost.** A cut-off site with no stream answers a repeat with 503 and `applied: "unknown"`. It still serves reads of a group that was deleted during the cut, as it does beside any write that it has missed: it can't tell such a group from the others, so it would have to refuse them all.
