# A script saw a function under the bundler's name

**Found by** an independent tester (a model), trying to break [the fix for hoisted functions](script-kept-names-break-hoisted-functions.md).

**How it showed.** A table of handlers, keyed by their `name`, stood above their declarations. It was stored with `log2` for `log`. A direct `eval` found another file's variable.

**Cause.** The bundler renames a function whose name another file or an outer scope has, and gives the name back only at the declaration.

**Fix.** The build reads the bundle's tokens, and moves each naming to where its function begins to exist: the start of the block, or the end of the `let` that the bundler has made of the declaration. In a `switch` it becomes a first `case` that matches nothing. A naming that changes nothing is dropped.
A direct `eval` is refused, except in a CommonJS package. The bundler keeps such a file's names, and packages use `eval("require")` to look for Node. There it can also [see the top level of other files](script-eval-sees-other-files.md).

**What was tried.**
- Rewriting the bundle line by line named only the top level, and [took lines of template literals for code](script-template-line-breaks-deploy.md).
- The parser of `tdewolff/parse` keeps no places, so it served only to tell its lexer where regular expressions start. It also refuses a chain of over 1,000 operators, which built before. The token before a slash now decides. That gave the parser's count of tokens for all of 1,702 files from npm packages (26 MB).
  None of those had an enum. The bundler writes `Price.Sword / n` as `120 /* Sword */ / n`, and the first rule, which wanted one space before a division, failed that build. Only a space after the operand is wanted now.
- I expected the bundler to turn every function in an inner block into a `let`. It leaves those of a `switch`, which the random programs showed.
- In a module that is loaded late, `o.json2 = function () {}` passed for the rewritten declaration of `json2`, so the naming came after it. A property now declares nothing.
- I took the names of the bundler's helpers to be fixed. It numbers them, and their parameters, if a package with an `eval` declares the same. Then no naming moved, and what `import * as` gave inherited from `Object` again. The names are now read from the helpers' definitions.
  Such a package can also shadow `Object`, so a naming calls the bundler's own alias of `defineProperty`.

Three rare forms were found to fail, though Node runs them. [One is open](script-case-misses-function.md). Two came from [the search for constants](script-constant-before-its-definition.md), and are fixed: it took `const /* … */ enum` for one, and judged the wrong lines after a raw U+2028, which the source map counts as a line's end.

**Test.** `TestAScriptNeverSeesTheBundlersNames` compares random nests of scopes with Node, in modules, CommonJS files and modules that are loaded late. `TestAFunctionHasItsNameAboveItsDeclaration`, `TestAScriptMayUseTheNamesThatTheBundlerMakesUp`, `TestOnlyConstantsAreGuardedHoweverTheirLinesAreWritten`, `TestADirectEvalIsRefusedWhereNamesMayChange`.

**Cost.** A step for each renamed function when its block is entered. A function gets the fix when it is built again.
