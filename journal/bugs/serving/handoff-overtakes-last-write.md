# A handoff overtook the owner's last write

**Found by** seeds with slow reads and a memory budget of one byte, in which a move often ended as a takeover.

**How it showed.** The new owner refused a handoff, since it was one write behind. The next call then made it campaign, and a voter that was ahead of it could win. In the story below that happened to 4 moves of 20. No answer was wrong.

**Cause.** While the disk is slow, an update for a group that isn't in memory waits for a prefetch. A handoff doesn't wait, and it names the position of the last write. So it passed that write inside the node, though the link had kept their order. A later update could pass an earlier one likewise.
The first guess was the updates that a returning node puts off. Those could be passed too, but only while it settles.

**Fix.** A handoff first takes the group's updates of both kinds, and an update that needn't wait first takes those that await a prefetch. Either reads the group within the turn anyway. With only the handoff's part, updates still came out of order.

A handoff that passes the write on the network still ends as a takeover.

**Test.** The story "a handoff follows a write that waits for a prefetch".
