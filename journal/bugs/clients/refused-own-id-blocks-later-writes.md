# One refusal under an app's own ID stopped its writes beside an outage

**Found by** an independent tester (a model), trying to break the fix of [refused-repeat-lands-after-next](refused-repeat-lands-after-next.md). No release has it.

**How it showed.** An app that makes its own IDs had one call refused by a function with local writes. Its later writes to that group failed for as long as any site was out.

**Cause.** That fix took every such ID for a repeat.

**Fix.** Only an ID that is no newer than an added session counts as one.

**Test.** The conformance story "a refused write under a new ID holds up no other".

**Cost.** A game server that adds sessions, and whose IDs aren't UUIDv7s, still pays that wait.
