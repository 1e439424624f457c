# The bundler renamed a script's classes

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** `constructor.name` gave `_Sword` for a class that mentions itself, and `Call2` for one that shares a name with the SDK. Stored type tags were wrong, and could change at a harmless deploy.

**Cause.** The bundler renames freely unless it is told to keep names.

**Fix.** `KeepNames`.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "names".

**Cost.** Making a named function costs one more property. Tags that a script has stored keep their odd names, so the changelog has a step for that.
