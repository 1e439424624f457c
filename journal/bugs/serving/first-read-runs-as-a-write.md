# The lost attempt of a first read could run as a write

**Found by** the developers (models), who had listed it as not promised.

**How it showed.** It was read in the code. A client hedges its first call of a method, and is answered as a read. A deploy makes the method a write, and the other attempt runs behind the client's later writes.

**Cause.** A client marks the calls that it knows for reads. A first call had no mark, and so could do either.

**Fix.** A call says that its client is *unsure* of the method. That is out of turn if the method writes and any version had it as a read. The client then knows it for a write, and sends it again. If an attempt that was sent as a write is lost, and another is answered as a read, the lost one is [called off](../causal/unsettled-write-lands-last.md).

**Test.** The stories "a client's first call of a strict read arrives when that has become a write" and the same for a causal one; `TestOnlyAMethodThatIsNotKnownToWriteIsSentAsUnsure`, `TestTheLostAttemptOfAWriteThatIsAnsweredAsAReadIsCalledOff`, and the same scenes in TypeScript.

The first fix called off every lost attempt of a first read. It could not cover causal groups, where that waits for the very site whose silence caused the hedge. Sending every first call as a read would have carried each method's first argument twice.

**Cost.** The order's field *firm* has a second bit. A client's first call of a write that was once a read takes one more round trip.
