# In a script, a negative bigint and a negative number compared the wrong way round

**Found by** an independent tester (a model), who compared random programs with Node.

**How it showed.** `balance < -5_000_000_000` refused a spend of 500, and let one of 10^12 through.

**Cause.** The engine's comparison of a `bigint` with a float is wrong when both are negative. The SDK hands a script either type for one field, so that is plain use.

**Fix.** The runtime has the engine compare their opposites.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "a bigint beside a number": 14,000 pairs around the sizes of digits and floats.

**Cost.** A copy of the `bigint`. A script gets the fix at its next deploy.
