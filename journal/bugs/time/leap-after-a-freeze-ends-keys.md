# Frozen regionals leapt past keys that had been set by their old time

**Fixed** (version 8). **Found by** four of 800 seeds with wrong clocks. The usual run plays 30.

**How it showed.** All regionals and some edges are frozen with their clocks. A write comes from a caller whose clock has run on, so it waits for a whole poll. Most nodes in that poll were frozen too, and bear the old time out.
Then the regionals' dates are set. Two edges have kept the true time, and the clocks now agree with them, so the regionals leap. The new key ends early by the length of the freeze.

**Cause.** The leap assumed that every node had been in doubt since the freeze. That holds only for those whose own neighbours mostly ran on.

**Fix.** A node that has served a caller who was ahead says so, for ten minutes. A node that hears this doesn't leap: the time [lags and catches up](../../decisions/time/going-on-after-a-power-cut.md), as after a power cut, and the edges step back.

**What failed.**

- A regional was to remember any later time that it had served without, and tell the others. Those that served had often heard only one such edge, or none.
- Never leaping is simpler, and as safe. But when all edges have run on, and nobody has served, their groups then wait for as long again as the freeze took. An older story showed that.

**What is left.** A node that would leap must hear the node that served. They also still leap if one of them ran on and most of their edges did. A key that was set where every witness had been frozen then ends early, which is [the assumption about freezes](lagging-caller-hides-a-freeze.md).

**Test.** The story "the regionals and half of the edges are frozen, and a key is set before their dates are", and its mutant.
