# A script with a bound function in a case was refused

**Found by** an independent tester (a model), trying to break the fix of [script-case-misses-function](script-case-misses-function.md). No release has it.

**How it showed.** A `case` without braces had `let f = function () {}.bind(x)`. The deploy failed with a syntax error.

**Cause.** That fix took the expression for a declaration, and rewrote it.

**Fix.** It rewrote only a function that is its variable's whole value. That [was not enough](case-breaks-folded-function.md).

**Test.** A case of `TestACaseMayCallAFunctionThatALaterOneDeclares`.

**Cost.** None.
