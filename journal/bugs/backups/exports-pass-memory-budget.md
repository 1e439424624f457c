# Exports side by side took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 200 exports of 7 MB groups took a 256 MiB edge to 411 MiB, and none got 429.

**Cause.** An export reserved nothing before it asked for its parts.

**Fix.** It takes 3 MiB of the budget for requests first.

**Test.** `TestExportsReserveTheirParts`.

**Cost.** A 256 MiB entry runs four exports at once, and refuses more. `backup` waits and repeats those.

## It came back

**How it showed.** One run in three reached 311 MiB, on a busy machine. Later runs reached 201 to 238.

**Cause.** Edges had begun to pass exports to regionals, so it was a regional that reserved the room. Three large ones let over a hundred through to the small owner. A heap profile showed 29 MB of parts there. It kept each first part until the read was confirmed, and built others only to find its link full.

**Fix.** The owner builds no part while its link is full, and no first part while those that await confirmation fill a sixty-fourth of its spare memory. The export waits in its group's queue. Six runs then peaked at 171 to 190 MiB.

**Test.** `TestAnOwnerBuildsNoMorePartsThanItHasRoomFor`.

**Cost.** Exports side by side wait for each other at a small owner.
