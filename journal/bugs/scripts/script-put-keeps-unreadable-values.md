# A script's `put` acknowledged values that it couldn't read back

**Found by** an independent tester (a model), working on functions.

**How it showed.** A `Map` with a field, an iterator, an `ArrayBuffer`, `undefined` or a function in an array, and an invalid `Date` were saved as `{}` or `null`.

**Cause.** The check ran only if the JSON looked suspect, and then knew only `Map`, `Set` and numbers. The quick encoder wrote `null` for two of the cases by itself.

**Fix.** The quick encoder gives up at those when it stores. The slow one always checks every part, and refuses the built-in classes whose contents JSON doesn't see.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "values that can't be read back". `TestScriptsJSONIsTheEnginesOwn` holds the two encoders to the new rule on random values.

**Cost.** A script that stored such a value now fails, a function in a field too. Deployed scripts change only at their next deploy. Private fields are still not stored, as in any JSON.
