# On a small edge some functions were never opened again

**Found by** an independent tester (a model), trying to break [a fix for small edges' memory](../memory/many-modules-pass-small-edges-memory.md), which had caused it.

**How it showed.** A 256 MiB edge had nine modules in light use, and room for five. Every call of the other four timed out, for as long as the load lasted.

**Cause.** Loads wait at a gate, where the module that was asked for most goes first. That count is of the asks during a module's first load, and was never reset. With one place at the gate, some module of a higher rank was always waiting.

**Fix.** Once loaded, all modules have one rank, so they are opened again in turn. And the load at the head of the queue is overtaken four times at most, so that one which nobody asks for can't hold up the builds behind it.

**Test.** `TestNoLoadWaitsForEverBehindOthersThatAreAskedForMore`. In the tester's script every call is now answered, in 3 ms at the median and 253 ms at worst.

**Cost.** At a start, a function that is called may wait for one load in five of those that aren't.
