# A call outlasted its timeout behind a prefetch that hung

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** An edge's reads grew slow, and then hung. A call with a timeout of 1 s had no answer in 20 s, and the node said that it was healthy.

**Cause.** The call waited for its prefetch before it reached the intake, which keeps deadlines. The read hung on another goroutine, so no turn was stuck.

**Fix.** Each tick passes on the work whose deadline has come, and the intake refuses it. After 2 s any work goes on without its prefetch. If the disk hangs, a turn then hangs too, and the node sends its clients away as the manual says.

**Test.** The story "a prefetch hangs", with its mutant.

**Cost.** On a disk so slow that a prefetch takes 2 s, some reads hold up a turn.
