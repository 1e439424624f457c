# An owner that has just woken counts an add to an ended counter

**Open.** Found in the simulator, by a story for [another bug](moved-end-counts-add-in-next-round.md). No real process was tried.

**How it shows.** A site and its neighbour are cut off, and the site adds to a counter with a lifetime. Both are frozen with their clocks, while the counter ends and the next begins. They wake as the cut ends, and one takes the group over at once. The add is counted in the new counter.

**Cause.** An owner merges a site's writes by its own time (`groups/merge.go`), and needs no witness for that. By a time that still lags, the add's counter has yet to end. Release 1ba3f3f8 merges by the same time.

**Fix to try.** Merge an add that has an end only once the owner's time is borne out. Or merge by the group's time where that is later, but a group's time that a wrong clock has left would then drop good writes. Neither has been tried.

**Test.** `TestAnOwnerThatHasJustWokenDropsAnAddToAnEndedCounter` is expected to fail.
