# After a restart of every node, one slow clock took a strict group's time back

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** The edges were back first, with right clocks. Two regionals followed, one with a clock that had stood still for the stop. `Now` fell by 28 s.

**Cause.** The edges had served by a guess. The two regionals then chose the earlier of their clocks, and the group followed.

**Fix.** Edges don't guess, two clocks that disagree wait for a third, and a group goes back only after an accepted jump ([the rule for dates](../../decisions/time/a-time-that-others-bear-out.md)).

**Test.** The story "the edges are back first after a power cut, and one regional's clock has stood still".

**Cost.** With one regional out and another's clock wrong, a restart of all needs that clock put right.
