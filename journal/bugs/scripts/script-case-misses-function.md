# A script's case can't use a function that another declares

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** A `case` calls a function that a later one declares, and throws "f is not initialized". Node runs it.

**Cause.** The bundler turns the declaration into a `let` where it stands. In other blocks it also moves it to the top, but no statement may stand at the top of a `switch`.

**Fix.** The build turns that `let` back into a declaration, where it stands, and the engine hoists it. No line moves. It knows such a `let` by [the statement that names its function](case-breaks-folded-function.md). It needs a new deploy.

**Test.** `TestACaseMayCallAFunctionThatALaterOneDeclares`, which was expected to fail.

**Cost.** None.

**What the first fix broke.** It [refused some sound scripts](script-case-refuses-bound-function.md).
