# A script read one form of midnight as no date

**Found by** an independent tester (a model), comparing 6,511 dates with Node's reading.

**How it showed.** `T24:00:00` with ten or more zero decimals gave `NaN`, where Node gives the next day.

**Cause.** That form was left to the engine, which reads nine decimals at most.

**Fix.** It fails the call, as other times with so many decimals do.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "what only Node can answer".

**Cost.** None.
