# Lanes' threads kept themselves wanted

**Found** by timing the district, before any release had threads. A call took 1,186 µs of CPU where it had taken 645, the machine was 74% busy, and 98.92% of six minutes' calls were on time. Nine quiet edges also took twice their CPU.

**Cause.** Lanes got threads from 55% of a core, and gave them up after 10 s under 25%. But the load was measured with the threads running. At 350 calls/s their wake-ups, twins and cold caches take it from 0.2 to 0.4.
So an edge that had once been busy, as all are while a replay seeds them, never went back.

**Fix.** Threads are lent for a second at a time, and only a load of 90% renews the loan. After it ends, the load has 300 ms to settle before 55% counts again. [A later rule](../../decisions/call-cost/threads-on-slow-hosts.md) replaced that, and `TestALoopIsBusyOnlyWhileOneCoreCanNotKeepUp` plays the feedback.
