# An owner that has just woken counts an add to an ended counter

**Fixed.** Found in the simulator, by a story for [another bug](moved-end-counts-add-in-next-round.md). No real process was tried.

**How it showed.** A site and its neighbour are cut off, and the site adds to a counter with a lifetime. Both are frozen with their clocks, while the counter ends and the next begins. They wake as the cut ends, and one takes the group over at once. The add was counted in the new counter.

**Cause.** An owner merged a site's writes by its own time (`groups/merge.go`). By a time that lags, the add's counter has yet to end.
That needed no freeze: a move to an owner whose clock was 1.8 s behind the last one's did it too.

**Fix.** Whatever ends a counter leaves its time in the group's header. An owner that is up to 3 s behind that time merges by it, as calls run by it.
One that is further behind first polls its neighbours, as a strict group's owner does. Either it then leaps, or nobody has the group's time, so a wrong clock has left it.

**What we didn't choose.** Witnesses for every merge would delay ordinary ones. To merge by the group's time however far ahead it is would drop good writes after a wrong clock.

**Cost.** While a causal group's time is over 3 s ahead, as after a jump back, its sites' writes wait for one poll that half of the regionals answer.

**Tests.** The stories "a voter is frozen past a counter's end, takes over, and gets a cut-off site's add" and "a late add meets the next counter at a new owner whose clock is a little slow". Each has a mutant, and gave 501 in place of 1. `TestAnOwnerThatHasJustWokenDropsAnAddToAnEndedCounter` first showed it, but leaves the takeover to chance, and no longer catches the mutant.
