# A restore dropped the config value that held, if another began within a minute

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A price had a value, and a dated one that began 30 s after the restore. Until then it had none.

**Cause.** The command judged values and bans as of a minute ahead, so that none would end on its way and be refused.

**Fix.** It judges them as of now, and tries again if one is refused.

**Test.** `TestARestoredValueHoldsUntilTheNextBegins`.
