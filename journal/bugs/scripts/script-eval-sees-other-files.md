# A package's eval sees the top level of other files

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** In a CommonJS package, `eval("typeof host")` gave `"object"`, where Node gives `"undefined"`. It found a variable of the SDK. Names that the package declares are right.

**Cause.** The bundler puts the top level of every module into one scope, and wraps a CommonJS file in a function inside it.

**Why it isn't refused.** Every other direct `eval` [is](script-function-name-above-declaration.md). But packages use `eval("require")` to look for Node, and their users can't change them.

**Fix.** The build passes the text of each such `eval` through a screen (`project/eval.go`). For each word, the screen asks whether it means at the bundle's top level what it means among the globals, and throws an `EvalError` if not. The bundler gives no top-level variable a name that such a package declares, so the package's own names pass. It needs a new deploy.

**Not chosen.** To refuse the build unless the argument is a harmless literal would refuse packages that spell `require` in pieces. To lift the file's wrapper out of the shared scope would be exact, but it must then be handed every helper and loader that it names.

**What it doesn't do.** A word in a string or after a dot is screened too, so `eval("o.host")` throws.

**What it missed at first.** A name that was written with escapes, or built by an `eval` inside the text, passed. The screen now reads escapes, and throws at an inner `eval` unless that is of a plain string, whose words it has seen.

**Test.** `TestAPackagesEvalSeesNoOtherFile`, which was expected to fail.
