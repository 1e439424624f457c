# A very late birth left an empty seat behind

**Found by** the simulator, in one seed of 1.1 million.

**How it showed.** A node kept a seat of a group that had left it.

**Cause.** The news of the move came while the node held another seat of the group, so it left no tombstone for the birth seat. A late first call then made that. With its first header it looked settled, so nothing woke it.

**Fix.** A seat that holds no write counts as unsettled. It asks the directory after 3 s, and is deleted or brought up to date.

**Test.** The story "a birth reaches a first seat long after the group has left it, and the news of that was lost".
