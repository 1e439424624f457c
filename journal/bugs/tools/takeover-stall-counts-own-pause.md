# A takeover was reported to have stalled for 28.7 s

**Found by** the project's own [run at full size](../../decisions/measuring/full-size.md), whose report gave that as the longest stall. [Another](../../decisions/measuring/district-runs.md) gave 7.1 s, on machines that were starved of a fifth of their time.

**Cause.** The figure is the longest that a call has waited at one node for a takeover there. While the node runs, such waits are given up within about 3 s. But that run paused edges for up to 30 s, in some of its 1,766 outages. An edge that is paused in the middle of a takeover counts the whole pause when it resumes, though another seat has long been serving the group.

The simulator gives 29 s that way. The run's records are gone, so we can't show that this is what happened there.

**Fix.** A wait that spans a pause of the node's own isn't counted, for moves either.

**Test.** The story "a seat is paused in the middle of a takeover, for as long as an outage lasts".

**What stays.** An [earlier run](../../decisions/measuring/scale.md) left one group without a quorum, after two regionals were destroyed together and two others restarted. That may have been a majority lost, or [a crash beside an absent voter](../membership/machine-crash-beside-outage-stops-births.md), or one of the bugs that have been mended since. It can't be traced now.
