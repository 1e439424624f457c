# `dev` missed a save in a linked folder

**Found by** an independent tester (a model), working on scripts.

**How it showed.** Shared code was linked into a function's folder, and saving it deployed nothing.

**Cause.** The walk through the folder enters no link.

**Fix.** `dev` now [looks at every imported file](dev-misses-imported-files.md), by its real path.

**Test.** `TestDevSeesASaveOfAnImportedFile`.

**Cost.** None of its own.
