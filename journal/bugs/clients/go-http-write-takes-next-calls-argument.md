# The Go client applied a write with another call's argument

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Over plain HTTP, a program reused its buffer after a call was cancelled. Alice was granted the 9 gems of Bob's call.

**Cause.** An attempt outlives its call, and read the caller's bytes whenever it got a token and a connection. So did attempts behind `Options.Delay`.

**Fix.** A call copies its argument when it starts, as in TypeScript. The later copies are gone.

**Test.** `TestACallOwnsItsArgument`.

**Cost.** One copy of each argument.
