# Every node fails `/healthz` for a moment at a join or a deploy

**Found by** a tester (a model), who polled three regionals just after they had joined. In 8 of 20 runs, one that had been ready failed a probe.

**Cause.** A node is ready only once its planner knows the members, which it is given at each tick. But that was asked of every later change too. So any join, drain or upgrade had all nodes say "not ready" at once, until their next tick. So did any deploy, since only a tick saw that its module was loaded already. A load balancer could drop them, and `status --can-lose` counted them as out.

**Fix.** Only the first members are awaited, and only a module that isn't loaded.

**Test.** The story "the nodes stay ready through a join and a deploy".
