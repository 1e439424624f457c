# Keeping names broke functions that were used above their declaration

**Found by** an independent tester (a model), trying to break [the fix for renamed classes](script-class-names-change.md).

**How it showed.** A script that froze a function above its declaration was refused, and a name that it gave one there was overwritten. A function that was made again from its text failed with "__name is not defined".

**Cause.** The bundler sets each function's name where it is declared, by a helper that only the bundle can see.

**Fix.** The build rewrites those lines, so that they change only a name that the bundler chose, and pass over a frozen function. The helper is also a global. A first try rewrote the line by which a class names itself too, which brought the first bug back; that bug's test showed it.

**Test.** `TestBundlingKeepsEnumsAndHoistedFunctions`.

**Cost.** An inner function that was frozen above its declaration kept the bundler's name, until [those lines were moved](script-function-name-above-declaration.md).
