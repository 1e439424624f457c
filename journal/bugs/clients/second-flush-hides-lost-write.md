# Of two flushes that waited for a lost write, one succeeded

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Two flushes waited for a `local` write, which a deploy then dropped. One failed with `session_lost`, and the other called it saved, in all three clients.

**Cause.** A loss was one flag, which the first flush to end cleared. Closing took the same flag.

**Fix.** Each group counts its losses of local writes. A flush or a close notes how many had been reported when it began, and fails if there are more at its end.

**Cost.** None.

**Test.** The conformance story "all flushes that wait for a lost sheet tell of it".
