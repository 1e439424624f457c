# A package's eval sees the top level of other files

**Found by** an independent tester (a model), comparing scripts with Node. It is open.

**How it shows.** In a CommonJS package, `eval("typeof host")` gives `"object"`, where Node gives `"undefined"`. It finds a variable of the SDK. Names that the package declares are right.

**Cause.** The bundler puts the top level of every module into one scope, and wraps a CommonJS file in a function inside it.

**Why it isn't refused.** Every other direct `eval` [is](script-function-name-above-declaration.md). But packages use `eval("require")` to look for Node, and their users can't change them.

**Fix to try.** Lift such a file's wrapper out of the shared scope, and pass it the helpers and the other files' loaders that it names. Or refuse the `eval` unless its argument is a literal that names nothing in that scope.

**Test.** `TestAPackagesEvalSeesNoOtherFile` is expected to fail.
