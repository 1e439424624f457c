# A throw from `for await` doesn't wait for its generator (open)

**Found by** a developer (a model), running an independent tester's random programs.

**How it showed.** When a loop's body throws, the `catch` runs before the generator's `finally` has finished its awaits. Both run within the call, but in another order than under Node. `break`, `continue` and `return` wait. `yield*` over an array also differs: it takes one more turn to close, and a `throw` sent into it gives a `TypeError`.

**Cause.** The interpreter closes iterators while it unwinds, where it can't await.

**Fix.** None yet. I had the bundler rewrite every `for await`. That mended this, but its code keeps an error from one pass of an outer loop to the next. With that patched, 67 of 500 random programs still took their turns otherwise than under Node, against 8 without it. A fix must wrap the loop's body in a handler, in the engine's compiler.

**Test.** `TestAThrowFromForAwaitWaitsForItsGenerator`, expected to fail.

**Cost.** None.
