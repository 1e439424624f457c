# A script saw a function under the bundler's name

**Open,** in part. **Found by** an independent tester (a model), trying to break [the fix for hoisted functions](script-kept-names-break-hoisted-functions.md).

**How it showed.** A table of handlers, keyed by their `name`, stood above their declarations. It was stored with `log2` for `log`. A function with a letter outside ASCII in its name couldn't be frozen there.

**Cause.** The bundler renames a function whose name another file or an outer scope has, and gives the name back only at the declaration.

**Fix.** The bundle's first line names the functions of every file's top level. `TestAFunctionHasItsNameAboveItsDeclaration` shows it. It costs a step for each function when the script loads.

**What remains.** A function inside another still has the bundler's name above its declaration, if it hides an outer name. So has one in a file that the bundler takes for CommonJS. A direct `eval` looks names up among the bundler's.
The build mends the bundle line by line, and finding where an inner scope begins that way would also match lines inside template literals, and alter them. For the same reason, a template's line that reads like the bundler's `__name(a, "b");` is rewritten.
Both need a parser that keeps positions, which wasn't tried.

Three rare forms fail loudly, though Node runs them: a comment inside `const enum`, a call of a function that a later `case` declares, and a raw U+2028 in a string above a hoisted `var`.

**Test.** `TestAScriptNeverSeesTheBundlersNames`, expected to fail.
