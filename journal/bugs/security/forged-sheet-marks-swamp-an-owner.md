# One player's false session tokens swamped a causal group's owner

**Found by** an independent tester (a model), working on access.

**How it showed.** One player read a group 40 times a second at eight nodes, with a timeout of 60 s and a token that named 64 sheets of no node. Another's writes went from 6 ms to as much as 920.

**Cause.** Such a call waits, is judged again at each tick and each write, and is repeated by its entry until its time is up. Nothing bounded how many of them one player had.

**Fix.** A player may have 32 calls waiting for their sessions in each lane of an owner. The others get `session_behind` at once, and their entries don't repeat them.

**Not chosen.** Judging a mark of an unknown node lost leaves the same harm to a token that names a real site which is out, or a later version.

**Test.** The story "a player's calls name sheets of a node that doesn't exist".

**Cost.** A true session with more calls than that, whose writes are only a moment behind, sees some refused that would have passed.
