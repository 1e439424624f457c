# In a script, `length = 0` left items in an array with gaps

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** A player sold 20 gems and kept about half.

**Cause.** The engine walks such an array's fields by number while it deletes them. Now and then a deletion packs the rest, and the walk skips those that moved.

**Fix.** The runtime repeats the walk until one has packed nothing.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "cutArrays".

**Cost.** None. A script gets the fix at its next deploy.
