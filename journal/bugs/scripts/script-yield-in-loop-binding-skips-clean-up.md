# A return from a loop's pattern didn't close its iterator

**Found by** a developer (a model), comparing random programs with Node.

**How it showed.** A generator waits at the `yield` in `for (const { a = yield } of inner())`, and is told to return. The `finally` of `inner` didn't run. Within a `try` with a `finally`, such a loop failed to compile instead.

**Cause.** The engine compiles the pattern before it has read `of`, so the code for a return doesn't yet know that there is an iterator to close.

**Fix.** The engine's compiler emits both returns, under a constant that is filled in once `of` or `in` has been read. Its optimizer drops the other. A `for await` is marked as async from its start.
The first try missed the return that an async `yield*` compiles by itself, and the random programs showed that at once.

**Not chosen.** The build could move the pattern into the loop's body, but that misses code from `new Function`. The engine's own lookahead sees past one pair of brackets, and so not past `box[yield]`.

**Test.** `TestAReturnFromALoopsPatternClosesItsIterator`. `TestALoopsPatternYieldsAsUnderNode` compares random loops with Node, turn by turn: 10,000 agreed.

**Cost.** None in a call. A function gets the fix when it is built again.
