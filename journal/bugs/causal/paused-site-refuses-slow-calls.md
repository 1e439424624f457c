# A cut-off site refused slow calls after a short pause

**Found by** an independent tester (a model), checking [the fix for short pauses](paused-cut-off-site-refuses-calls.md).

**How it showed.** After a pause of 10 s, a cut-off site took a quick write that set a lifetime. One that first computed for some milliseconds always got 503.

**Cause.** A run that leaves the turn notes the node's doubt of its time as it starts. Only the check at its end knew the rule for cut-off sites.

**Fix.** Both ask `Invoker.timeDoubt`.

**Test.** The story "a cut-off site is paused for some seconds, while a key ends" now ends with a slow write.
