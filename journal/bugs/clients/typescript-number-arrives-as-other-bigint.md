# A number past 2^53 arrived as a bigint of another value

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** 2**60, as an argument of the TypeScript client or in a script's result, arrived as the bigint 1152921504606847000. Arithmetic on the stored value threw from then on.

**Cause.** Both wrote JavaScript's shortest digits, padded with zeroes. Digits past 2^53 are read as a bigint.

**Fix.** Both write an exponent, as `put` and messages do. The exact digits would have mended the value, but not the type.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "a number past 2^53 in a result"; "JSON keeps 64-bit integers" in TypeScript. `TestTypeScriptSDK` had expected the padded digits, and now expects the exponent.

**Cost.** A Go `int64` refuses such a number, where it took the rounded digits: send a `bigint`. A result with a number from 2^53 to 10^21 takes the slower encoder.
