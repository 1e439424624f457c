# `drain --undo` of two regionals that had yet to start destroyed shards

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** Two removed regionals were taken back, and started a moment later. About half of the names that were first called in between could never be used.

**Cause.** A removal raises a member's incarnation, and so does its next join. In between it was active, with an incarnation that no disk would ever have, and shards were born on that.

**Fix.** A member with no disk takes no voter: the planner passes it over, no birth that names it is admitted, and a drain doesn't count it among the three regionals. One that had rejoined before it was wiped has a disk in the catalog, and is covered by [the rule for dead regionals](shard-born-on-dead-regionals.md).

**Not chosen.** Refusing the undo unless the node answers. The manual has a node taken back before it is started.

**Test.** The story "first calls need shards while two regionals that were taken back have yet to join", with its mutant.

**Cost.** None that we know of.
