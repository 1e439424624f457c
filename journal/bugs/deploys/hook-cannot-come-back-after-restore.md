# After a restore, a function with a hook couldn't get its newer code back

**Found by** an independent tester (a model), working on restores.

**How it showed.** Versions 2 and 3 had a hook, and a restore went back to the code of 2. Deploying that of 3 again got 409, "can't be rolled back". Changing one byte of it got past.

**Cause.** Any code that had been deployed before counted as a rollback.

**Fix.** A deploy is a rollback only if its code was first deployed before the current code was.

**Test.** `TestCodeWithAHookComesBackAfterARestore`.

**Cost.** A deploy reads the function's versions twice.
