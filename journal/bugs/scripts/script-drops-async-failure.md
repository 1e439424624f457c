# A script's call committed although its async helper had failed

**Found by** an independent tester (a model), working on functions.

**How it showed.** A handler called an `async` helper that threw "too poor", and the player got the sword for nothing. What followed an `await` never ran, so a gem left its chest and reached no bag.

**Cause.** The runtime looked only at the handler's own result. It ran no pending jobs and tracked no rejections, and the reset threw both away.

**Fix.** After the handler, the runtime runs the engine's jobs until there are none, and fails the call with the first rejection that is still unhandled. The script's top level ends in the same way. Migrations, messages and timers take the same path.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "async helpers".

Refusing `async` at the deploy was the other way. It would have broken scripts whose packages merely contain the word, and missed `then`.

**Cost.** Deployed scripts change only at their next deploy.
