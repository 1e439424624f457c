# Undoing a deploy erased an operator's patch

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** Support patched in a sword between two writes of a bad version. `put-back.js` removed it.

**Cause.** It put back every key that was written between the first bad write and the last, by whomever.

**Fix.** It takes only the bad version's own keys, each back to just before its first bad write. Any other write to such a key since then leaves the player alone.

**Test.** The warehouse's test, with Jo.

**Cost.** None.

**Not chosen.** It still sends no `function_version`. The check would refuse just the case of undoing a bad migration.
