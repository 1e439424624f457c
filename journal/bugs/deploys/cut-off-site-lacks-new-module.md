# A cut-off site that lacks a deploy's module refuses its calls

**Open.** **Found by** a developer (a model), reading the code. It was shown in the simulator only.

**How it shows.** A node hears of a deploy, but has yet to fetch its module, or can't store it. It is then cut off. Its causal sites answer that function's calls with 503 until it is back. Nothing is lost.

**Cause.** A call runs the newest version that its node knows. A deploy has the nodes in reach load the module first, so this takes a node that was out or failing then, and a second fault soon after.

**Not tried.** The site could go on with the old code, as it does for a [postponed migration](deploy-loses-causal-adds.md), if the new code hasn't written its copy. It would have to tell a module that is missing from one that is only being opened, or a node that had confirmed a deploy would go back to the code that it replaced.

**Test.** `TestACutOffSiteThatLacksADeploysModuleGoesOnServing` in the simulator is expected to fail.
