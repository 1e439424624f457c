# All unused replicas left memory in one tick

**Found by** a reviewer (a model), who read the code for work that grows when the system is slow. It was not shown on real nodes.

**How it showed.** In the simulator, 1,499 replicas were evicted at once, 3 s after the last call. An edge at full size has about 80,000.

**Cause.** A node at work keeps unused replicas for an hour, and an idle one for three minutes. The first idle tick evicted all the difference.

**Fix.** A tick evicts 256 for their age at most. Those that are over the budget still go at once.

**Test.** `TestUnusedReplicasLeaveMemoryOverSeveralTicks`.

**Cost.** That memory is freed some seconds later.
