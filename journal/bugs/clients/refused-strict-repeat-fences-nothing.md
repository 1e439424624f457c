# A refused repeat leaves an earlier client's strict write free to land

**Found by** an independent tester (a model), reading the clients. It has not been shown on real processes.

**How it shows.** The network delays a write for longer than its app takes to restart. The new client repeats it under its ID, is refused, and saves its next write. The first attempt then arrives, and runs last.

**Cause.** A fence stops one call, by its ID and nonce, and leaves the ID free for a repeat. The new client doesn't know the first one's nonce, so it sends no call-off.

**Not fixed.** Settling it as [in a causal group](refused-repeat-lands-after-next.md) would fence the wrong nonce. A fence would have to stop every attempt under the ID that was sent before it.

**Test.** `TestAFailedRepeatOfAStrictWriteIsSettled` is expected to fail.
