# A stricter `put` ran out of fuel on a large value

**Found by** an independent tester (a model), trying to break [the stricter check](script-put-keeps-unreadable-values.md).

**How it showed.** A value of 640 KB with one `toJSON` in it ran out of fuel. Before that check, 850 KB were served.

**Cause.** One odd part sends the whole value the slow way, which now called a replacer in JavaScript for every part.

**Fix.** The replacer is in the runtime, and calls JavaScript only for parts that aren't plain.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, part "a large value with one odd part".
