# A throw from `for await` didn't wait for its generator

**Found by** a developer (a model), running an independent tester's random programs.

**How it showed.** When a loop's body threw, the `catch` ran before the generator's `finally` had finished its awaits. Both ran within the call, but in another order than under Node. A request to return took one more turn to pass through `yield*`. If its value was a rejected promise, the delegate was never told, and its `finally` never ran.

**Cause.** The interpreter closes iterators while it unwinds, where it can't await. The code for `yield*` awaited once too often, and once with no handler.

**Fix.** The engine's compiler gives each `for await` a handler of its own, which awaits the closing. `yield*` awaits a returned value only where the language does, and throws a rejected request into its delegate.

I first had the bundler rewrite every `for await`. Its code keeps an error from one pass of an outer loop to the next. With that patched, 67 of 500 random programs still took their turns otherwise than under Node, against 8 without it.

**What still differs.** Node 20 and Node 26 disagree on how an async consumer closes a plain iterator, or throws into one that has no `throw`, so the test leaves that out. With it, 55 of 10,000 programs differed from Node 20 and 244 from Node 26; 4 differed from both, which gave two answers. A plain iterator whose `return` is a getter that throws takes one turn more than under Node 20. The programs also found [a bug in loops' patterns](script-yield-in-loop-binding-skips-clean-up.md).

**Test.** `TestAThrowFromForAwaitWaitsForItsGenerator`. `TestAScriptTakesItsTurnsAsUnderNode` compares each step of 1,600 random programs, and its turn, with Node 20's. None of 10,000 differed.

**Cost.** One local for each `for await` and async `yield*`, and two stores in each pass.
