# A site that restarted while cut off took no writes

**Found by** a review (by a model) of what the docs admitted.

**How it showed.** An edge was cut off, and its process was killed and started again. It [went on reading](restarted-cut-off-site-refuses-reads.md), but answered 503 to writes of a function with local writes until the cut ended.

**Cause.** A stream belonged to one run, and only the owner can open another.

**Fix.** A site that finds itself cut off leaves a note on its disk, by which its next run goes on with the same stream. That run must be of the same [lineage](crashed-site-waits-for-absent-buddy.md), so its disk holds every sync. While the note may be on the disk, the site says nothing that a crash could take back:

| it holds back | or the next run might |
| --- | --- |
| a write, until it is synced | give that position to another write, which the buddy and the owner would skip |
| that the stream has ended | write to a stream that has been sealed |
| what its copy has seen | run a call on an older state than it had promised, whose record or fence the owner no longer looks for |

**What remains open.** The site still takes no writes after a boot of its machine, or if it restarts before it has found the cut, which takes up to a few seconds. After a boot its disk may be an old copy, whose stream has gone further or been sealed. A stream that the run names itself would be safe, if the owner took it only while the earlier one was open. But session tokens, tallies and the closing of streams all go by numbers that the owner gives out, so we didn't build that.

**Test.** The simulator's story "a cut-off site is killed, stopped and killed, and takes writes in between". Three more have mutants: for an old copy, and for the table's first two rows. The third row has no test of its own. `TestASiteThatRestartsWhileCutOffTakesLocalWrites` boots the machine, and is expected to fail.

**What we got wrong.** We first ruled out going on with the old stream, since a write leaves for its buddy before its sync. Only a site that is cut off need give that up. A spare stream, opened ahead, would need the same proof of the disk, and double every group's streams. To jump ahead in the stream's positions would let a delete take adds that its run never saw.

**Cost.** While a site can't reach the owner, a write waits for its sync and then for its buddy, not both at once. Each site writes a note as a cut begins, and deletes it afterwards. A machine that is put back with its memory to a moment in a cut may use a position twice, as it could if its process went back too.
