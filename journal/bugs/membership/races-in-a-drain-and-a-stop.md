# A drain and a clean stop each had a data race

**Fixed.**

**How they showed.** A dozen of the tests on real processes were run with a binary built for the race detector. Runs under load, with kills, cuts and lost disks, had shown neither.

| race | could have | fix |
| --- | --- | --- |
| A stopping node counts down the groups that it is handing over. Forked lanes did that at once | lost a count, and so made the stop 250 ms longer | The count changes outside the lanes |
| A regional's searches of its shards shared a table of members, which the first to need it built. The pass asks for one search at a time, but the throttle never gives a node fewer than four | shown a search half a table on arm64, so that it crashed or overlooked a draining node's entry | Each search builds its own |

Building the table once, in the turn, would have cost every lane of a large cluster a pass over the members.

**Why the simulator missed them.** It ran reads that are beside the node on the node's own goroutine, even with lanes on threads. Now those get goroutines too. And CI plays only a few seeds on threads.

**Test.** `TestLanesOnThreadsDrainAndStop`, in CI's race step, showed both in three runs of three.
