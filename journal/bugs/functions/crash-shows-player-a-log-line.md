# A crash showed the player a line of the log

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** A function logged a line with `panic: ` in it, and later panicked. The player's error had the rest of that line in place of the panic's message.

**Cause.** The node searched the first 64 KiB of standard error for the first `panic: `, wherever it stood.

**Fix.** Go's runtime writes that heading by itself, where a logger writes whole lines. The node now takes the report to begin at the last write that is only the heading. A crash without one, as in another language, gives its caller "the function trapped", and the admin what was written.

**Test.** `TestACrashTellsItsCallerNothingOfTheLog`: a panic, a fatal error and an exit, each after 90 KB of misleading log.

**Cost.** None.
