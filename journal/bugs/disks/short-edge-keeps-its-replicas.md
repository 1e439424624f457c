# An edge that was short of disk kept its replicas of others' groups, until it exited

**Found by** an independent tester (a model), working on sizes.

**How it showed.** An edge had 60 MiB free. It kept all 30 of its replicas of a neighbour's growing groups, beside two empty edges, and exited after 38 s.

**Cause.** It only said that it was under pressure, as a busy edge does. That moves the groups that it owns. No owner replaces a pressed voter, since most pressure passes.

**Fix.** From version 9 an edge's frames say that it is short of space. After a group's next run, its owner replaces such a voter, if a node that is up and has room can take its place. Otherwise the group stays as it is.

**What was not done.** Treating the edge as lost would move its idle groups too. But it would also count them all as under strength, and a repair takes even a full node when it finds no other. Idle groups don't grow, so they stay.

**Cost.** One flag in each frame's header, in a byte that was there. Each replaced replica is copied once, within the budget for moves.

**Tests.** The stories "an edge that is short of disk loses its replica of a neighbour's group" and "a group stays put while every edge is short of disk".
