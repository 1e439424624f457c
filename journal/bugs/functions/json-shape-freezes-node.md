# One `json_encode` froze a node, and no limit ended its call

**Found by** an independent tester (a model), working on the sandbox.

**How it showed.** A handmade module encoded structs with a million empty `omitempty` members. The node stood still for 12 s, and the call then ran on a worker for as long as anyone watched.

**Cause.** An omitted member cost no fuel. The 10 s limit was no backstop, since it counted a slice of fuel as 5 ms at most, so that a paused process wouldn't be blamed.

**Fix.** Every member costs fuel. On a worker, a slice that seems long is counted by the thread's processor time, so any other work that is priced too low meets the limit. A slice counts for a second at most: two tests failed together when their machine stood still for three minutes, which the threads' clocks had counted. A refusal's text is now cut before it is copied, since a guest could have had the node copy 60 MB.

**Test.** `TestOmittedMembersCostFuel` and `TestASliceOfHostWorkCountsInFull`.

**Cost.** 8 fuel for an omitted member, and two readings of a clock for each half millisecond on a worker.
