# A node renewed its promises on a disk that it had just condemned

**Found by** a sweep of 30,000 seeds. Seed 92019076 ended in a panic.

**Cause.** [The log of early promises](kill-amid-takeovers-stops-groups.md) is replayed when a node starts. That read a seat's record even if the start had found the records damaged.

**Fix.** A node that has condemned its disk renews nothing. It starts again empty, as another disk.

**Test.** The story "a voter is killed before its promise is synced, and its seat's record is damaged".

**Cost.** None.
