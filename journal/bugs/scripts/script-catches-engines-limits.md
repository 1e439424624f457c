# A script could catch a limit that Node hasn't, and commit

**Found by** an independent tester (a model), as a lead, while comparing scripts with Node.

**How it showed.** `Math.max(...list)` of 70,000 numbers threw, as did a bigint of two million bits and a pattern with 300 groups. A `catch` then took a path that it wouldn't under Node. While trying these I saw a `WeakRef` lose its target at once.

**Cause.** The engine's limits are ordinary exceptions, and it frees an object as soon as nothing holds it.

**Fix.** Those three fail the call, as an overflow of the stack does. A `WeakRef` holds its target. Memory that runs out needed nothing: the host ends the call before the engine's allocator can return, so the runtime needn't check it.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "what only Node can answer"; `TestAScriptsBuiltinsAnswerAsNodesDo`, "weakly".

**Cost.** None. A script gets the fix at its next deploy.
