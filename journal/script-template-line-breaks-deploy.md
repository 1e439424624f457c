# A text that looked like a declaration stopped a deploy

**Found by** an independent tester (a model), trying to break [the fix for functions' names](script-function-name-above-declaration.md).

**How it showed.** A template literal had the line `function move(`, and an inner function had that name. The deploy was refused with "move is not defined".

**Cause.** The build took that line for a function of the top level, and named it on the bundle's first line.

**Fix.** The first line passes over a name that is no function there.

**Test.** `TestAFunctionHasItsNameAboveItsDeclaration`.

**Cost.** None.
