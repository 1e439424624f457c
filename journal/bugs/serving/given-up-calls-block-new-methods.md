# After 64 calls had timed out, a client could call no new method

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Seventy calls to a strict group timed out in an outage. From then on, every method that the client had not had answered before timed out unsent, for good. Both clients did so.

**Cause.** Two waits, each for the other. Behind 64 given-up calls, a call that may be a read waited for them to be settled. They are [called off](../causal/unsettled-write-lands-last.md) under the method of a later call that is known to write, and an unsent call never becomes known. With the caller's own IDs 33 were enough, since a call can name only 32 before it.

**Fix.** Such a call keeps its place, but is sent as a read. A read is answered. A write is out of turn, so the client knows it for one, and settles the others under its method. An attempt that is sent as a read can't write, so it leaves nothing to settle, and an outage still piles nothing up.

**Test.** `TestGivenUpCallsHoldUpNoMethodThatIsNew`, and "given-up calls hold up no method that is new" in TypeScript.

**Cost.** In those two cases, a method's first write takes one more round trip.

The first guess was the mark on [a method's first call](first-read-runs-as-a-write.md), which plays no part. Calling off under the given-up call's own method would have left reads waiting for writes.
