# A write that had got session_lost ran all the same

**Found by** an independent tester (a model), trying to break the fix of [refused-repeat-lands-after-next](refused-repeat-lands-after-next.md). No release has it.

**How it showed.** After an import, a purchase under the app's own ID got `session_lost`. Before the next write the client ran it, without the gold that it had seen.

**Cause.** That fix gave up any failed write under such an ID, and a causal group runs a given-up write.

**Fix.** If none of the client's own attempts is in doubt, it calls the write off, whatever the error.

**Test.** The conformance story "a repeat that fails is settled before the next write".

**Cost.** A call-off waits for the sites, which a run needn't.
