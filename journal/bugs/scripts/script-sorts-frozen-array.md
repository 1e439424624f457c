# A script could sort a frozen array

**Found by** an independent tester (a model), working on scripts.

**How it showed.** If the array was in order already, `sort` returned it, where Node throws.

**Cause.** To judge by its results, the engine writes only the elements that move.

**Fix.** `sort` throws afterwards if the array is frozen. It needs a new deploy.

**Test.** The case `frozen` of `TestAScriptsBuiltinsAnswerAsNodesDo`.

**Cost.** One more call in each sort; not measured.
