# Scripts ran in sloppy mode

**Found by** an independent tester (a model), working on functions.

**How it showed.** An assignment to a frozen object was skipped silently, and the rest of the call committed. Under Node it throws.

**Cause.** The bundler joins the modules into one plain script and drops their directives. The engine ran that as sloppy code.

**Fix.** The engine evaluates the bundle in strict mode.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "strict mode".

**Cost.** CommonJS packages in the bundle are strict too. Deployed scripts change only at their next deploy.
