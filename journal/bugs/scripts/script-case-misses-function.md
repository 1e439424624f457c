# A script's case can't use a function that another declares

**Found by** an independent tester (a model), comparing scripts with Node. It is open.

**How it shows.** A `case` calls a function that a later one declares, and throws "f is not initialized". Node runs it.

**Cause.** The bundler turns the declaration into a `let` where it stands. In other blocks it also moves it to the top, but no statement may stand at the top of a `switch`.

**Fix to try.** Define it in a first `case` that matches nothing, where [a naming may go](script-function-name-above-declaration.md). That shifts lines, on which stack traces rely. Until then, declare the function outside the `switch`.

**Test.** `TestACaseMayCallAFunctionThatALaterOneDeclares` is expected to fail.
