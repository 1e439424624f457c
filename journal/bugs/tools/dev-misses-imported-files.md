# `dev` missed a save outside the function's folder

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A function imported its prices from a folder beside its own. Saving them deployed nothing.

**Cause.** `dev` looked only at the function's folder.

**Fix.** Before each build it asks the bundler, or `go list`, which files are imported, and looks at those too. Installed packages are left out.

**Test.** `TestDevSeesASaveOfAnImportedFile`, in both languages, and with an import that doesn't compile.

**Cost.** One more run of that tool at each save.
