# A late Welcome set a client's clock back

**Found by** an independent tester (a model), working on the clients, by reading.

**How it showed.** In Go and TypeScript, a Welcome that had lain in the socket of a suspended app made the next IDs as old as the suspension.

**Cause.** Only a Pong was checked for lateness, and in TypeScript by a clock that stands still in sleep.

**Fix.** Both are ignored if they come over 5 s after they were asked for, as in C#.

**Cost.** None.

**Test.** The conformance story "nor does a Welcome".
