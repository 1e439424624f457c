# The date of an earlier life span deleted a group just after a write

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Groups were written under a life span of 40 s, which was then rolled back. When it was deployed again, each group acknowledged a write and was deleted 2 s later. A restore or an import in between made no difference.

**Cause.** The date of the first life stayed in the group while the function had no span, and nothing said which deploy it belonged to. An import replaced it only if the function had a span at that moment.

**Fix.** The date is [void if any version since the group's last write had no span](../../decisions/deploys/which-life-span-holds.md), and the next write begins a new life. That covers a group that nobody writes, whose old wake comes under the new span. Every import drops the date.

**Test.** The simulator's story "a life span is taken away, and deployed again once its old date has passed", which failed without the fix.

**Cost.** None beyond the stored version.
