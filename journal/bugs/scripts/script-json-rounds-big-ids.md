# A script's own JSON rounded 64-bit IDs

**Found by** an independent tester (a model), working on functions.

**How it showed.** A replacer that turns bigints into strings, and a copy by `JSON.parse(JSON.stringify(x))`, both changed 76561198000000001 into 76561198000000000.

**Cause.** The SDK gave `BigInt.prototype` a `toJSON`. That ran before any replacer and wrote bare digits, which the script's `JSON.parse` then rounded.

**Fix.** The prototype is left alone. The SDK writes bigints by its own replacer, and the quick encoder gives up at one when a script calls it.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "a script's own JSON".

**Cost.** A script that relied on plain `JSON.stringify` of a bigint now throws, as under Node. Deployed scripts change only at their next deploy.
