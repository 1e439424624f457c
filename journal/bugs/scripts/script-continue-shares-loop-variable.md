# After `continue`, a loop's closures shared one variable

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** `for (let i = 0; i < 3; i++) { later.push(() => i); continue }` gave 3, 3, 3, so a prize was saved for the wrong player.

**Cause.** The engine detaches a pass's variables at the end of the body, and `continue` jumped past that.

**Fix.** `Link` changes one instruction of the engine's compiler, so that a jump leaves the loop's own scope too, as it does in `for...of`.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "passes".

**Cost.** None. A script gets the fix at its next deploy.
