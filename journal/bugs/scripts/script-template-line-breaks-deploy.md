# A text that looked like a declaration stopped a deploy

**Found by** an independent tester (a model), trying to break [the fix for functions' names](script-function-name-above-declaration.md).

**How it showed.** A template literal had the line `function move(`, and an inner function had that name. The deploy was refused with "move is not defined".

**Cause.** The build took that line for a function of the top level, and named it on the bundle's first line.

**Fix.** At first, that line passed over a name that was no function there. The build now reads tokens, not lines.

**Test.** `TestAFunctionHasItsNameAboveItsDeclaration`.

**Cost.** None.
