# A refused import advised the flag that it had been given

**Found by** a developer (a model), trying each way for an import to be refused.

**How it showed.** With `--from` and a wrong function, `import` said that "--from takes it all the same".

**Cause.** The advice left out the flag's value.

**Fix.** It names the function to give.

**Test.** `TestARefusedImportNamesTheFunctionToGive`.
