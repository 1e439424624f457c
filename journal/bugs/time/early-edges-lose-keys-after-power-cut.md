# Edges that were back before the regionals lost the keys that they set

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** After 40 s with every node down, edges whose clocks had no battery started first. What they set for 30 s ended as soon as the regionals were back, whole groups too. An ended token also passed.

**Cause.** They went on from the time of their stop, and that guess counted as the time.

**Fix.** There is no guess any more ([the rule for dates](../../decisions/time/a-time-that-others-bear-out.md)). Such an edge refuses what needs the time, and players' tokens.

**Tests.** The story "the edges are back first after a power cut, and one regional's clock has stood still", and `TestNoTokenPassesThatTheClocksMayHaveEnded`.

**Cost.** Edges with right clocks wait for most regionals too.
