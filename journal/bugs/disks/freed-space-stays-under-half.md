# Freed space came back only if it was half of the store

**Found by** an independent tester (a model), working on sizes.

**How it showed.** Two fifths of a quiet edge's groups were deleted. Five minutes later its store still took all 212 MB.

**Cause.** Only writes make Pebble compact, so the store does it once it has counted enough deletions. Enough was half.

**Fix.** It is an eighth, and the guide says so. That edge shrank after 6 s.

**Cost.** Up to eight bytes are rewritten for each that is freed, where it was two. An edge whose groups keep leaving compacts up to four times as often. That was not timed under load.

**Test.** `TestAFewDeletionsLeaveTheDiskThoughTheStoreRestarts`.
