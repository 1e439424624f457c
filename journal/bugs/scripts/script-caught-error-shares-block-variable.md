# After a caught error, a block's closures saw a later pass's variable

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** In a loop, a `try` block made a closure over its `const`, and threw. The closure saw the last pass's value, so a refund was saved for the wrong player.

**Cause.** The engine detaches a block's variables where the block ends, and at a jump. An exception passes neither.

**Fix.** Within a loop, a block also detaches them where it begins. That left a `catch`'s parameter, whose scope the engine began before the handler's label, where no code runs. `Link` swaps the two.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "throws".

**Cost.** One more instruction for each captured variable in a pass. A script gets the fix at its next deploy.
