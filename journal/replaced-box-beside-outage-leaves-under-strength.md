# A box that is replaced beside an outage leaves `status` under strength

**Found by** an independent tester (a model), trying to break [the fix for clean removals](clean-remove-beside-outage-leaves-under-strength.md). It is open.

**How it shows.** One of a minted name's edges is out. Another is drained and removed, and a new box takes its name. `status` then says that a group is under strength until the first is back or removed, and a rolling restart waits. No group is at risk.

**Cause.** A disk counts as drained only while its node stays removed. `drain --undo` ends that, since it may also refill a disk that was drained and never retired.

**Left to try.** The root could record at the removal that this disk was retired empty. That wasn't built.

**Test.** `TestABoxThatIsReplacedBesideAnOutageLeavesNoNodeUnderStrength`, expected to fail.
