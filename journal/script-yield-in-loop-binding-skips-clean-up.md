# A return from a loop's pattern doesn't close its iterator (open)

**Found by** a developer (a model), comparing random programs with Node.

**How it showed.** A generator waits at the `yield` in `for (const { a = yield } of inner())`, and is told to return. The `finally` of `inner` doesn't run. Within a `try` with a `finally`, such a loop fails to compile instead.

**Cause.** The engine compiles the pattern before it has read `of`, so the code for a return doesn't yet know that there is an iterator to close.

**Fix.** None was tried. The compiler would have to look ahead past the pattern. Until then, move the default into the loop's body.

**Test.** `TestAReturnFromALoopsPatternClosesItsIterator`, expected to fail.
