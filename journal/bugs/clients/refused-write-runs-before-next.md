# A purchase that its function had refused ran before the next write

**Found by** an independent tester (a model), trying to break the fix of [cut-off-site-refuses-repeat-of-saved-write](../causal/cut-off-site-refuses-repeat-of-saved-write.md). No release has it.

**How it showed.** Beside a dead site, a write under an app's own ID was refused for want of gold. Once the player had gold, its client ran it.

**Cause.** That fix marked the refusal as `unknown`, meaning that an earlier call might have run. A client takes that mark to be about its own attempt, and settles the write by running it.
It also stopped the client's later writes, as in [refused-own-id-blocks-later-writes](refused-own-id-blocks-later-writes.md).

**Fix.** The mark is left off for a call with a random nonce. Only a client sends one, for an ID that its program gave, and it reports every such refusal as unknown anyway.

**Test.** The story "a write under a program's own ID is refused beside a site that is out".

**Cost.** None.
