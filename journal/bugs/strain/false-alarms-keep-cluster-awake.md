# False alarms kept an idle cluster awake

**Found by** an independent reviewer (a model), in the simulator, and then shown on real nodes by a tester (a model) who worked on broken links.

**How it showed.** 24 edges each stalled about every 8 s. Long after three seconds of calls they had 7.7 verdicts and 1,948 frames a second, against 0.1 and 581 before.

**Cause.** A warning woke the suspect's whole audience. A woken node may be silent for 65 ms, and a resting one for 500 more. So the next stall brought the next warning.

**Fix.** A warning is no work. A resting edge also no longer asks its neighbours how they fare when it stalls.

**Cost.** A node with no calls stays at rest beside an outage, so its own outage is noticed up to 500 ms later.

**Test.** `TestAClusterOnHostsThatStallRestsAgain`.
