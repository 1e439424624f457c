# One loss failed two calls, in TypeScript and C#

**Found by** an independent tester (a model), working on the clients and connectors.

**How it showed.** A player whose calls overlapped got `session_lost` twice for one import.

**Cause.** These clients can't read tokens, so they dropped only those that the failed call had carried. The calls beside it had left others, as old.

**Fix.** They note those others. If one of them meets a loss, they take the entry's token and try again in silence, once for each. Dropping them unasked was rejected: one may name a write that still counts.

**Test.** The conformance story "one loss fails one call, though others ran beside it".

**Cost.** A round trip for that call. Two losses with no answer between them are told as one.
