# Four of a script's built-in functions quietly differed from Node's

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** `setDate(NaN)` left a date valid. `RegExp.$1` was `undefined`. A sort by `a > b ? -1 : 1` reversed ties. `Math.hypot(6, 2, 3)` wasn't 7.

**Cause.** The first is a bug of the engine's. The language leaves the others to it.

**Fix.** The setters store what they return. `RegExp.$1` and its like fail the call. `hypot` sums as Node does. Node's sort only asks whether a later element goes before an earlier one, so any stable sort that asks the same agrees with it, and the runtime has the engine's do so. I guessed that typed arrays were alike; there Node asks the other way round.

Two differences remain, which the language allows: the last digit of `sin`, `exp`, `**` and the like, and the order under a comparator that contradicts itself, such as a random one.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "dateSetters", "ties" and "lengths".

**Cost.** A package that reads `RegExp.$1` fails, where it went on with `undefined`.
