# An assignment in a case became a declaration

**Found by** an independent tester (a model), trying to break the fix of [script-case-misses-function](script-case-misses-function.md). No release has it.

**How it showed.** A `case` without braces had `n = 1, f = CONSTANT && function () {}`. The outer `f` kept its old value, and the call answered with that. With `let`, the deploy failed.

**Cause.** The build took each function that the bundler had left unnamed for a declaration. But the bundler also leaves one unnamed when it folds a constant away. That was the second wrong guess from the look of the expression, after [bound functions](script-case-refuses-bound-function.md).

**Fix.** The build no longer looks at the expression. The bundler follows each declaration, and nothing else in a case, with a statement that names it, ahead of all the case's own statements. Only the definition before such a statement is rewritten.

**Test.** Four cases of `TestACaseMayCallAFunctionThatALaterOneDeclares`.

**Cost.** None.
