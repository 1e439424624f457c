# An async generator left its last requests unanswered

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** Four helpers shared a generator. They never ended, and the call committed an empty chest and no bag.

**Cause.** Once a generator had ended, the engine answered one waiting request and stopped. After a request to return it answered none; I found that by reading its code.

**Fix.** The runtime goes on in both places until no request waits. A helper that awaits what nothing settles still doesn't fail its call, as under Node.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "requests".

**Cost.** None. A script gets the fix at its next deploy.
