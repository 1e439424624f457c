# A cut-off site that lacked a deploy's module refused its calls

**Found by** a developer (a model), reading the code. It was shown in the simulator only. One case is open.

**How it showed.** A node heard of a deploy, but couldn't fetch or store its module. It was then cut off. Its causal sites answered that function's calls with 503 until it was back.

**Cause.** A call ran the newest version that its node knew.

**Fix.** A site that has lost its owner passes over the versions whose load has failed, and runs the last one before them. The caller must pass the newest version's rules too. A module that is only being opened has not failed, so it is still waited for.

**What remains.** The new code may have written the copy before the cut. The node then has no code that is known to read those keys, and no earlier state: an answer could be wrong, so it refuses. We first held that this had no fix. But a site could keep its earlier state until it has the module, as a reviewer (a model) pointed out. That has not been built.

**Test.** The story "a site is cut off before it has a deploy's module", which failed without the fix. `TestACutOffSiteThatLacksTheModuleOfItsCopysWriterGoesOnServing` is expected to fail.

**Cost.** None.
