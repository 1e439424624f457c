# One large write that timed out blocked all later writes to its group

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A put of 500 KB timed out on a link of 1 Mbit/s. No small write got through for a minute, while the client sent 8 MB.

**Cause.** The write was settled by sending it again whole, hedged, and with the default 5 s. That timed out as the write had. Kept writes had 1 s, whatever their size.

**Fix.** A strict or bounded write is [called off](../causal/unsettled-write-lands-last.md) with no argument. A causal one, and in Go a kept one, gets the time that a poor link needs. A large argument [isn't hedged early](../clients/typescript-long-call-never-completes.md).

**Test.** `TestALargeWriteIsSettledWithinWhatAPoorLinkCarries`, and the same scene in TypeScript.

**Cost.** None.
